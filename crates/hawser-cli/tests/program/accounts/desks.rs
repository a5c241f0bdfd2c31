//! The same through a switchboard: from a crane to its desk, and from the desk to its crane.
//!
//! The host begins epochs of its own, so it is the sender whose records must agree with the reader's. Besides, each
//! message that the source has numbered must get exactly one number at the far end, unless a change of desks cuts it off.

use std::collections::{BTreeMap, HashSet};
use std::net::{SocketAddr, UdpSocket};

use fastrand::Rng;
use hawser::Epoch;
use hawser_daemon::monitor::{EndpointStatus, FRESH_FOR, Messages};
use hawser_proto::Role;
use hawser_testkit::eventually;

use super::crane::{self, Crane};
use super::reader::Reader;
use super::{Adapter, DEADLINE_MS, PATH, READER, seeds, status, until_agreed};
use crate::direct::{peer, receives, sends, write_end};
use crate::fixture::Fixture;
use crate::namespace::on_own_host;

const WRITER: SocketAddr = SocketAddr::new(PATH.ip(), 7320);
const SOURCE: usize = 0;
const HOST: usize = 1;
const FAR_END: usize = 2;
/// Whose file has each of the stream's four entries, from the source on.
const OWNERS: [usize; 4] = [SOURCE, HOST, HOST, FAR_END];

struct Run {
    rng: Rng,
    files: Files,
    readers_die: bool,
    reader: Reader<'static>,
    writer: UdpSocket,
    written: usize,
    ends: [(Crane, Fixture); 3],
}

struct Files {
    /// The source and the far end.
    names: [&'static str; 2],
    deadlines_ms: [u64; 4],
    delivery: &'static str,
}

#[derive(Clone, Copy, Debug)]
enum Ending {
    /// A reload changes this entry.
    Reload(usize),
    Release,
}

impl Files {
    fn write(&self, end: usize, fixture: &Fixture) {
        let [source, into_host, from_host, far_end] =
            self.deadlines_ms.map(|it| format!("deadline = '{it}ms'\n"));
        let role = if end == HOST { Role::Initiator } else { Role::Responder };
        let table = |side: usize, stream: String| {
            let name = if end == HOST { self.names[side] } else { "host" };
            let is_switched = end == HOST || self.names[side] == "desk";
            let switched = if is_switched { format!("switched = '{name}'\n") } else { "".into() };
            let address = SocketAddr::new(PATH.ip(), PATH.port() + side as u16);
            peer(role, name, side as u32 + 1, address, &[switched, stream])
        };
        let text = match end {
            SOURCE => table(0, sends("video", WRITER, &source)),
            HOST => format!(
                "threads = 2\n{}{}",
                table(0, format!("[[peer.receive]]\nname = 'video'\n{into_host}")),
                table(1, format!("[[peer.send]]\nname = 'video'\n{from_host}"))
            ),
            _ => {
                let keys = format!("{far_end}delivery = '{}'", self.delivery);
                table(1, receives("video", READER, &keys))
            }
        };
        write_end(fixture, "crane.toml", role, &text);
    }
}

impl Run {
    fn new(names: [&'static str; 2], seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let delivery = if rng.bool() { "ordered" } else { "unordered" };
        let files = Files { names, deadlines_ms: [DEADLINE_MS; 4], delivery };
        let ends = [SOURCE, HOST, FAR_END].map(|end| {
            let fixture = Fixture::in_memory();
            files.write(end, &fixture);
            fixture
        });
        let (mut reader, readers_die) = (Reader::of_frames(), !seed.is_multiple_of(3));
        reader.records.hears_of_all = [!readers_die; 2];
        let ends = ends.map(|fixture| {
            let service = Crane::start(&fixture, Adapter::Framed);
            if !readers_die {
                reader.start(&service);
            }
            (service, fixture)
        });
        let writer = UdpSocket::bind("127.0.0.1:0").unwrap();
        Self { rng, files, readers_die, reader, writer, written: 0, ends }
    }

    fn command(&self, words: &str) {
        eventually(words, || self.ends[HOST].1.command(words).output().unwrap().status.success());
    }

    fn send(&mut self, count: usize) {
        for _ in 0..count {
            self.writer.send_to(&self.written.to_be_bytes(), WRITER).unwrap();
            self.written += 1;
        }
    }

    fn reload(&mut self, end: usize) {
        let (service, fixture) = &mut self.ends[end];
        self.files.write(end, fixture);
        service.reload(fixture);
    }

    fn step(&mut self) {
        let (count, end) = (self.rng.usize(1..40), self.rng.usize(..3));
        self.send(count);
        match self.rng.u8(..12) {
            0 | 1 if self.readers_die => self.reader.die(),
            2 => self.reload(end),
            3..8 => self.reader.start(&self.ends[FAR_END].0),
            _ => {}
        }
        self.reader.stall_and_read(&mut self.rng);
    }

    fn get_one_through(&mut self) {
        self.reader.start(&self.ends[FAR_END].0);
        let first = self.written;
        eventually("a message is read", || {
            self.send(1);
            self.reader.read(usize::MAX);
            self.reader.framed.iter().any(|it| it.2 >= first)
        });
    }

    /// In all epochs, and without the switchboard's own streams.
    fn counts(&self, end: usize) -> Messages {
        let EndpointStatus { messages: mut all, peers, .. } = status(self.ends[end].0.pid());
        for other in peers.iter().flat_map(|it| &it.streams).filter(|it| it.name != "video") {
            all = all.since(&other.messages);
        }
        all
    }

    /// By how many numbers the source is ahead of the host, once it has settled all that was written.
    fn not_passed_on(&self) -> Result<i64, String> {
        let [source, host] = [SOURCE, HOST].map(|it| self.counts(it));
        let is_settled = |it: &Messages| {
            it.peer_received + it.passed_on + it.peer_lost + it.unconfirmed == it.sent
        };
        let has_all = source.sent + source.refused == self.written as u64;
        (has_all && is_settled(&source) && is_settled(&host))
            .then(|| source.sent as i64 - host.sent as i64)
            .ok_or_else(|| format!("of {}, some are open: {source:?}, {host:?}", self.written))
    }

    /// Those of its `desk` lines.
    fn causes(&self, end: usize) -> Vec<serde_json::Value> {
        let lines = crane::lines(&self.ends[end].1).unwrap().into_iter();
        lines.filter(|it| it["event"] == "desk").map(|it| it["cause"].clone()).collect()
    }

    /// Each epoch that a log has begun has its end there, but for the latest with each peer.
    fn judge_ends(&self, end: usize) -> Result<(), String> {
        let lines = crane::lines(&self.ends[end].1).unwrap();
        let of =
            |event| lines.iter().filter(move |it| it["stream"] == "video" && it["event"] == event);
        let mut peers = HashSet::new();
        let mut earlier = of("new_epoch").rev().filter(|it| !peers.insert(it["peer"].to_string()));
        let open = earlier.find(|it| of("epoch_ended").all(|end| end["epoch"] != it["epoch"]));
        open.map_or(Ok(()), |it| Err(format!("end {end} has logged no end of {it}")))
    }

    /// How many numbers the far end has reported in that way.
    fn lost_after_end(&self) -> i64 {
        let lines = crane::lines(&self.ends[FAR_END].1).unwrap().into_iter();
        lines.filter(|it| it["event"] == "lost_after_end").flat_map(|it| it["count"].as_i64()).sum()
    }

    fn play_epoch(&mut self, ending: Ending) {
        println!("{ending:?}");
        let before = until_agreed(|| self.not_passed_on());
        let causes = [SOURCE, HOST, FAR_END].map(|it| self.causes(it).len());
        let told = self.lost_after_end();
        (0..self.rng.u8(4..12)).for_each(|_| self.step());
        self.send(20);
        match ending {
            Ending::Reload(entry) => {
                self.files.deadlines_ms[entry] += 1;
                self.reload(OWNERS[entry]);
            }
            Ending::Release => self.command("desk release desk"),
        }
        self.step();
        // As `docs/desks.md` says: a change of a host's stream of commands does, and a desk's new deadline does not.
        let ends_control = match ending {
            Ending::Reload(entry) => self.files.names[0] == "desk" && OWNERS[entry] == HOST,
            Ending::Release => true,
        };
        let is_hosts = matches!(ending, Ending::Reload(entry) if OWNERS[entry] == HOST);
        if let (Ending::Reload(entry), true) = (ending, ends_control) {
            let end = OWNERS[entry];
            eventually("the log names the reload", || {
                self.causes(end)[causes[end]..] == ["reloaded"]
            });
        }
        if ends_control && is_hosts {
            // The crane is told at its next epoch, and the host may not know all before the desk has heard of the end.
            until_agreed(|| self.not_passed_on());
        }
        if ends_control {
            self.command("desk control desk crane");
        }
        self.get_one_through();
        until_agreed(|| match self.not_passed_on()? - before {
            0 => Ok(()),
            1.. if ends_control && !is_hosts => Ok(()),
            more if ends_control && more == self.lost_after_end() - told => Ok(()),
            more => Err(format!("the source has numbered {more} more than the host")),
        });
        if ends_control {
            // That allows for a host that is behind, but the next epoch must start from its true count.
            std::thread::sleep(FRESH_FOR.into());
        }
    }

    fn judge(&mut self) -> Result<(), String> {
        [SOURCE, HOST, FAR_END].into_iter().try_for_each(|it| self.judge_ends(it))?;
        self.reader.read(usize::MAX);
        let [far_end, host] = [FAR_END, HOST].map(|it| self.counts(it));
        let records = &mut self.reader.records;
        for line in crane::lines(&self.ends[HOST].1).unwrap() {
            if [&line["peer"], &line["stream"], &line["event"]]
                == [self.files.names[1], "video", "epoch_ended"]
            {
                let sent = line["next"].as_u64().unwrap();
                records.of(crane::epoch_of(&line).unwrap()).at_sender = [0, 0, sent];
            }
        }
        records.counted = [far_end.lost + far_end.undelivered + far_end.unreachable, far_end.late];
        crane::read_log(&self.ends[FAR_END].1, records);
        records.judge()?;
        records.judge_totals([Adapter::Framed.handed_over(&host), host.peer_lost, host.unconfirmed])
    }
}

/// A number that is dropped or doubled on the way shifts all later ones of its epoch.
fn assert_numbers_are_true(read: &[(Epoch, u64, usize)]) {
    let (mut seen, mut offsets) = (HashSet::new(), BTreeMap::new());
    for &(epoch, seq, index) in read {
        assert!(seen.insert(index), "message {index} was read twice");
        let offset = index as i64 - seq as i64;
        assert_eq!(*offsets.entry(epoch.0).or_insert(offset), offset, "{seq} of {epoch:?}");
    }
}

fn all_agree(names: [&'static str; 2]) {
    let Some(()) = on_own_host() else { return };
    hawser_testkit::outlast_boot();
    for seed in seeds() {
        println!("{names:?}, seed {seed}");
        let mut run = Run::new(names, seed);
        run.command("desk control desk crane");
        let mut endings = Vec::from_iter((0..4).map(Ending::Reload).chain([Ending::Release]));
        run.rng.shuffle(&mut endings);
        endings.into_iter().for_each(|it| run.play_epoch(it));

        // The host's log has an epoch's length only at its end.
        run.command("desk release desk");
        until_agreed(|| run.judge());
        assert_numbers_are_true(&run.reader.framed);
    }
}

#[test]
fn every_record_agrees_from_a_crane_to_its_desk() {
    all_agree(["crane", "desk"]);
}

#[test]
fn every_record_agrees_from_a_desk_to_its_crane() {
    all_agree(["desk", "crane"]);
}
