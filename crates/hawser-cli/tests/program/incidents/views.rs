//! Under random faults, no view of an operator's is kinder than what the applications have seen.
//!
//! A busy machine only loses more messages, so it cannot make this fail.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread::{self, sleep};
use std::time::{Duration, Instant, SystemTime};

use fastrand::Rng;
use hawser_daemon::monitor::{PeerStatus, Target};
use hawser_testkit::eventually;
use rustix::process::Signal;

use super::flow::Flow;
use super::site::{ENDS, Link, Site};
use crate::quickstart::{RECEIVER, SENDER};
use crate::watch::endpoint_status;

/// A process's seconds do not begin with the record's, and it counts each only when that is over.
const EDGES_S: f64 = 2.0;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Cut,
    CutOneWay,
    Delay,
    Fades,
    ApplicationAway,
    Misnamed,
    Stall,
    Death,
    StopInACut,
    KillInACut,
}

struct Trial {
    site: Site,
    flows: [Flow; 2],
    rng: Rng,
}

/// What the applications have seen of a fault, in the direction that had it worse.
#[derive(Debug, Default)]
struct Truth {
    /// The seconds in which over 0.1% of the messages were sent in vain.
    spoiled_s: f64,
    /// The longest time in which all were, and the share of all messages that was sent in such times.
    gap_s: f64,
    missed_share: f64,
}

impl Trial {
    fn start(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let links = [2..6, 6..12, 12..20].map(|it| [Link { delay_ms: rng.u64(it), loss: 0.0 }; 2]);
        let mut site = Site::without_ends(links);
        let mut flows = site.routes().map(Flow::new);
        (0..2).for_each(|end| site.start_end(end));
        for end in 0..2 {
            eventually("it is ready", || target(&site, end).get("/ready").is_ok());
        }
        flows.iter_mut().for_each(|it| it.send(rng.choice([20, 100, 300]).unwrap()));
        let trial = Self { site, flows, rng };
        trial.wait_until_messages_come();
        trial
    }

    /// Plays a fault at `end`, or in the direction from it.
    fn play(&mut self, fault: Fault, end: usize) {
        let (site, length) = (&mut self.site, Duration::from_millis(self.rng.u64(6_000..8_000)));
        let (links, usual) = (site.links.clone(), *site.links.lock());
        let spoil = |ways: &[usize], link| {
            links.lock().iter_mut().for_each(|path| ways.iter().for_each(|&it| path[it] = link));
        };
        let cut = Link { delay_ms: 0, loss: 1.0 };
        let rename = |site: &Site, from, to| {
            site.quickstart.fixture.edit(&format!("{}.toml", ENDS[end]), from, to);
            site.ends[end].iter().for_each(|it| it.signal(Signal::HUP));
        };
        match fault {
            Fault::Cut | Fault::StopInACut | Fault::KillInACut => spoil(&[0, 1], cut),
            Fault::CutOneWay => spoil(&[end], cut),
            Fault::Delay => spoil(&[0, 1], Link { delay_ms: self.rng.u64(80..130), loss: 0.0 }),
            Fault::ApplicationAway => self.flows[end].sink = None,
            Fault::Misnamed => rename(site, "'back'", "'bach'"),
            Fault::Stall => site.ends[end].iter().for_each(|it| it.signal(Signal::STOP)),
            Fault::Death => site.ends[end] = None,
            Fault::Fades => {
                return (0..length.as_secs()).for_each(|_| {
                    spoil(&[end], cut);
                    sleep(Duration::from_millis(150));
                    *links.lock() = usual;
                    sleep(Duration::from_millis(850));
                });
            }
        }
        sleep(length);
        match fault {
            Fault::ApplicationAway => self.flows[end].listen(),
            Fault::Misnamed => rename(site, "'bach'", "'back'"),
            Fault::Stall => site.ends[end].iter().for_each(|it| it.signal(Signal::CONT)),
            Fault::StopInACut => site.ends[end].take().unwrap().stop(Signal::TERM),
            Fault::KillInACut => site.ends[end] = None,
            _ => {}
        }
        if site.ends[end].is_none() {
            site.start_end(end);
        }
        *links.lock() = usual;
    }

    fn wait_until_messages_come(&self) {
        let start = Instant::now();
        for flow in &self.flows {
            eventually("messages come", || flow.since(start).iter().any(|it| it.1));
        }
    }

    fn truth(&self, start: Instant, end: Instant) -> Truth {
        self.flows.iter().fold(Truth::default(), |worst, flow| {
            let mut messages = flow.since(start);
            messages.retain(|it| it.0 < end);
            let seconds =
                messages.chunk_by(|a, b| (a.0 - start).as_secs() == (b.0 - start).as_secs());
            let missed = |part: &[(Instant, bool)]| part.iter().filter(|it| !it.1).count();
            let spoiled = seconds.filter(|it| missed(it) * 1_000 > it.len()).count();
            let gaps = messages.split(|it| it.1).filter_map(|it| Some(it.last()?.0 - it[0].0));
            Truth {
                spoiled_s: worst.spoiled_s.max(spoiled as f64),
                gap_s: worst.gap_s.max(gaps.max().unwrap_or_default().as_secs_f64()),
                missed_share: worst
                    .missed_share
                    .max(missed(&messages) as f64 / messages.len() as f64),
            }
        })
    }

    fn peer(&self, end: usize) -> PeerStatus {
        endpoint_status(&target(&self.site, end)).peers.remove(0)
    }

    /// The sum of the gaps that `hawser explain` lists when it is asked about each second of this time.
    fn stored_s(&self, end: usize, times: Range<Instant>) -> f64 {
        let (first, mut gaps) = (SystemTime::now() - times.start.elapsed(), BTreeMap::new());
        for second in 0..=(times.end - times.start).as_secs() {
            let at = humantime::format_rfc3339_millis(first + Duration::from_secs(second));
            let (peer, own) = (["console", "crane"][end], ENDS[end]);
            let words = format!("explain {peer} --state {own}.state --at {at} --report page.html");
            let listed = self.site.quickstart.fixture.command(&words).output().unwrap().stdout;
            gaps.extend(String::from_utf8(listed).unwrap().lines().filter_map(|line| {
                let ((began, ms), cause) =
                    line.split_once(" ms ").and_then(|it| Some((it.0.split_once(' ')?, it.1)))?;
                Some((format!("{began}{cause}"), ms.trim().parse::<f64>().unwrap()))
            }));
        }
        gaps.values().sum::<f64>() / 1e3
    }

    /// Plays a fault, and names each view of it that is too kind.
    fn kinder_views(&mut self, fault: Fault) -> Vec<String> {
        let (start, at) = (Instant::now(), self.rng.usize(..2));
        let before = [0, 1].map(|end| self.peer(end).seconds);
        let began = Instant::now();
        self.play(fault, at);
        let ended = Instant::now();
        self.wait_until_messages_come();
        sleep(Duration::from_secs(2));
        let (truth, mut kinder) = (self.truth(began, ended), Vec::new());
        assert!(truth.spoiled_s > EDGES_S, "{fault:?} did no harm: {truth:?}");

        for (end, mut before) in before.into_iter().enumerate() {
            let is_new =
                end == at && matches!(fault, Fault::Death | Fault::StopInACut | Fault::KillInACut);
            before = if is_new { Default::default() } else { before };
            let (peer, page) = (self.peer(end), target(&self.site, end).get("/metrics").unwrap());
            let elapsed_s = start.elapsed().as_secs_f64();
            let is_alerted = ["down", "deadline_missed"].iter().any(|it| {
                !page.contains(&format!("hawser_troubled_streams{{trouble=\"{it}\"}} 0\n"))
            });
            let missed = peer.streams.iter().map(|it| it.miss_ratio).fold(0.0, f64::max);
            let life_s = peer.seconds.good + peer.seconds.bad + peer.seconds.unavailable;
            let share_of_life = (ended - began).as_secs_f64() / life_s;
            let is_stored = || {
                let stored_s = self.stored_s(end, began..ended);
                stored_s > 0.0 && stored_s >= truth.gap_s - EDGES_S
            };
            // A new process knows only what its predecessor has stored, and a dead one has seen nothing.
            let views = [
                (
                    "good seconds",
                    peer.seconds.good - before.good <= elapsed_s - truth.spoiled_s + EDGES_S,
                ),
                (
                    "availability",
                    is_new
                        || peer.seconds.unavailable - before.unavailable >= truth.gap_s - EDGES_S,
                ),
                ("alerts", is_new || is_alerted),
                ("MISSED", is_new || missed >= truth.missed_share * share_of_life / 2.0),
                ("incidents", (is_new && matches!(fault, Fault::Death)) || comes_true(is_stored)),
            ];
            for (view, _) in views.into_iter().filter(|it| !it.1) {
                kinder.push(format!(
                    "{fault:?} at the {}: the {view} of the {}. {truth:?} in {elapsed_s} s, from {before:?} to {:?}, \
                     {missed} missed, {} s stored",
                    ENDS[at], ENDS[end], peer.seconds, self.stored_s(end, began..ended),
                ));
            }
        }
        kinder
    }
}

fn target(site: &Site, end: usize) -> Target {
    site.quickstart.target([SENDER, RECEIVER][end])
}

fn comes_true(check: impl Fn() -> bool) -> bool {
    (0..40).any(|round| {
        sleep(Duration::from_millis(20) * round);
        check()
    })
}

/// Each fault comes first at one site, where no earlier one can have raised the alerts, and a random one follows.
#[test]
fn no_view_is_kinder_than_the_applications_own_record() {
    use Fault::*;
    let faults = [
        Cut,
        CutOneWay,
        Delay,
        Fades,
        ApplicationAway,
        Misnamed,
        Stall,
        Death,
        StopInACut,
        KillInACut,
    ];
    let sites = (0..).zip(faults).map(|(seed, first)| {
        thread::spawn(move || {
            let mut trial = Trial::start(seed);
            [first, trial.rng.choice(faults).unwrap()].map(|it| trial.kinder_views(it)).concat()
        })
    });
    let kinder = Vec::from_iter(sites).into_iter().flat_map(|it| it.join().unwrap());
    let kinder = Vec::from_iter(kinder);
    assert!(kinder.is_empty(), "{}", kinder.join("\n"));
}

#[test]
fn a_direction_that_is_cut_is_an_outage_although_nothing_is_sent_in_it() {
    let mut trial = Trial::start(0);
    trial.flows[0].source = None;
    sleep(Duration::from_secs(1));
    let (before, began) = (trial.peer(0).seconds.unavailable, Instant::now());
    trial.site.links.lock().iter_mut().for_each(|path| path[0].loss = 1.0);
    eventually("it is unavailable", || trial.peer(0).seconds.unavailable > before + 3.0);
    let times = began..Instant::now();
    eventually("it is listed while it lasts", || trial.stored_s(0, times.clone()) > 3.0);
}
