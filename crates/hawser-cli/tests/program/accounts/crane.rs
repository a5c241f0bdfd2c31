//! The receiving end, with its file, its log and its counters.

use hawser::{Endpoint, Epoch};
use hawser_daemon::monitor::Monitor;
use hawser_proto::Role;
use hawser_testkit::eventually;
use rustix::process::Signal;
use serde_json::Value;

use super::judge::{Records, Reports};
use super::{Adapter, PATH, READER};
use crate::direct::{peer, write_end};
use crate::fixture::{Fixture, Service};

pub enum Crane {
    Process(Service),
    Linked { endpoint: Box<Endpoint>, _monitor: Monitor },
}

pub fn write_file(fixture: &Fixture, adapter: Adapter, keys: &str) {
    let receive = "[[peer.receive]]\nname = 'video'";
    let entry = match adapter {
        Adapter::Bare => format!("{receive}\ngateway = '{READER}'"),
        Adapter::Framed => format!("{receive}\ngateway = '{READER}'\nframed = true"),
        Adapter::Ring | Adapter::Linked => format!("{receive}\nring = true"),
        Adapter::TwoWay => format!("[[peer.two_way]]\nname = 'plc'\nforward_to = '{READER}'"),
        Adapter::Tunnel => "allowed = ['10.88.0.1']\n[tunnel]\ndevice = 'crane'\n\
                            addresses = ['10.88.0.2/24']\n[[tunnel.class]]\nname = 'all'"
            .into(),
    };
    let peer = peer(Role::Responder, "peer", 1, PATH, &[format!("{entry}\n{keys}\n")]);
    let peer = peer.replace("listen =", "connect =");
    let top = format!("threads = 2\nsocket = {:?}\n", fixture.path("crane.sock"));
    write_end(fixture, "crane.toml", Role::Responder, &(top + &peer));
}

impl Crane {
    pub fn start(fixture: &Fixture, adapter: Adapter) -> Self {
        if adapter == Adapter::Linked {
            let endpoint = Box::new(Endpoint::open(fixture.path("crane.toml")).unwrap());
            Self::Linked { _monitor: Monitor::of_endpoint(&endpoint, None).unwrap(), endpoint }
        } else {
            let service = fixture.start_logging("endpoint crane.toml", "crane.log");
            eventually("it is ready", || fixture.read("crane.log").contains("ready\""));
            Self::Process(service)
        }
    }

    pub fn pid(&self) -> u32 {
        if let Self::Process(service) = self { service.pid() } else { std::process::id() }
    }

    pub fn reload(&mut self, fixture: &Fixture) {
        match self {
            Self::Process(service) => _ = fixture.run(&format!("reload {}", service.pid())),
            Self::Linked { endpoint, .. } => _ = endpoint.reload().unwrap(),
        }
    }

    pub fn stop(self) {
        if let Self::Process(mut service) = self {
            service.stop(Signal::TERM);
        }
    }
}

pub fn lines(fixture: &Fixture) -> Option<Vec<Value>> {
    let text = std::fs::read_to_string(fixture.path("crane.log")).ok()?;
    Some(text.lines().filter_map(|it| serde_json::from_str(it).ok()).collect())
}

pub fn epoch_of(line: &Value) -> Option<Epoch> {
    line["epoch"].as_str().map(|it| Epoch(u64::from_str_radix(it, 16).unwrap()))
}

/// Puts all that the log says so far into the records.
pub fn read_log(fixture: &Fixture, records: &mut Records) {
    let Some(lines) = lines(fixture) else { return };
    records.epochs.iter_mut().for_each(|it| it.log = Some(Reports::default()));
    for line in lines {
        let epoch = epoch_of(&line);
        let known = records.epochs.iter_mut().find(|it| Some(it.epoch) == epoch);
        let Some(log) = known.and_then(|it| it.log.as_mut()) else { continue };
        let number = |key: &str| line[key].as_u64().unwrap();
        let listed = serde_json::from_value::<Vec<[u64; 2]>>(line["runs"].clone()).ok();
        let share = line["lost"].as_u64().filter(|_| listed.is_none());
        let runs = || listed.unwrap_or(vec![[number("first"), number("count")]]).into_iter();
        match line["event"].as_str().unwrap() {
            "lost" | "lost_among" | "lost_earlier" => log.lost.extend(
                runs().map(|[first, count]| (first..first + count, share.unwrap_or(count))),
            ),
            "late" | "late_earlier" => {
                log.late.extend(runs().map(|[first, count]| first..first + count))
            }
            "epoch_ended" => log.end = Some((number("next"), line["clean"] == true)),
            _ => {}
        }
    }
}
