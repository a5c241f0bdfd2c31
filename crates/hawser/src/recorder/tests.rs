use hawser_proto::Flow;

use super::*;

const TICK: TimeDelta = TimeDelta::from_millis(20);

/// A connection with two paths, as its recorder sees it. Each end sends a message in each millisecond, on both.
struct Bench {
    recorder: Recorder,
    now: Time,
    vitals: Vitals,
    paths: [PathVitals; 2],
    news: Vec<News>,
}

impl Bench {
    fn new() -> Self {
        let (now, deadline) = (Time::from_nanos(1 << 40), Some(TimeDelta::from_millis(60)));
        let flow = Flow { delay: TimeDelta::from_millis(10), ..Flow::default() };
        let mut bench = Self {
            recorder: Recorder::new(now, 2),
            now,
            vitals: Vitals { contact: Contact::Up, tick: TICK, deadline, ..Vitals::default() },
            paths: [PathVitals { works: true, relay: relay(1), receive: flow, send: flow }; 2],
            news: Vec::new(),
        };
        bench.flow(100, |_| ());
        bench
    }

    /// A step in which the thread was away for so long before its last visit.
    fn step(&mut self, away: TimeDelta) {
        self.now += away.max(STEP);
        let (paths, tell) = (self.paths.into_iter(), |it| self.news.push(it));
        self.recorder.step((self.now, away), self.vitals, paths, tell);
    }

    /// Ordinary steps, each with this change.
    fn flow(&mut self, steps: usize, change: impl Fn(&mut Self)) {
        for _ in 0..steps {
            (self.vitals.received, self.vitals.sent) =
                (self.vitals.received + 50, self.vitals.sent + 50);
            for path in self.paths.iter_mut().filter(|it| it.works) {
                (path.receive.arrived, path.send.arrived) =
                    (path.receive.arrived + 50, path.send.arrived + 50);
            }
            change(self);
            self.step(TICK);
        }
    }

    /// The peer is not heard for so many steps, and each path then lacks so many of its packets.
    fn silence(&mut self, steps: u64, missing: u64) {
        self.vitals.contact = Contact::Silent;
        (0..steps).for_each(|_| self.step(TICK));
        let Vitals { contact, silences, lost, .. } = &mut self.vitals;
        (*contact, *lost) = (Contact::Up, *lost + 50 * steps);
        (silences.unheard, silences.absent) =
            (silences.unheard + STEP * steps, silences.absent + STEP * steps);
        self.paths.iter_mut().for_each(|it| it.receive.missing += missing);
    }

    fn incidents(&mut self) -> Vec<Incident> {
        self.flow(20, |_| ());
        let news = self.news.drain(..);
        news.filter_map(|it| if let News::Incident(it) = it { Some(*it) } else { None }).collect()
    }

    fn verdicts(&mut self) -> Vec<(Cause, u64)> {
        self.incidents().iter().map(|it| (it.cause, it.gap_ms)).collect()
    }
}

fn relay(port: u16) -> Option<std::net::SocketAddr> {
    Some(([10, 0, 0, 1], port).into())
}

#[test]
fn the_same_silence_has_four_causes() {
    let mut bench = Bench::new();
    bench.silence(4, 200);
    assert_eq!(bench.verdicts(), [(Cause::PathsDown, 200)]);
    bench.silence(4, 3);
    assert_eq!(bench.verdicts(), [(Cause::PeerStalled, 200)]);
    let absent = bench.vitals.silences.absent;
    bench.silence(4, 0);
    bench.vitals.silences.absent = absent;
    assert_eq!(bench.verdicts(), [(Cause::PathsSlow, 200)]);
    bench.vitals.lost += 150;
    bench.step(STEP * 4);
    assert_eq!(bench.verdicts(), [(Cause::Stalled, 200)]);
}

#[test]
fn a_cut_is_one_hole_heavy_loss_is_many_and_a_short_pause_amid_those_is_unknown() {
    let mut bench = Bench::new();
    for (silences, cause) in [([2, 3, 2], Cause::PathsLossy), ([12; 3], Cause::PathsDown)] {
        for steps in silences {
            bench.silence(steps, 50 * steps);
            bench.flow(1, |_| ());
        }
        assert_eq!(bench.verdicts()[0].0, cause);
    }
    for (holes, away, cause) in
        [(3, TICK, Cause::PathsLossy), (1, TICK, Cause::Unknown), (3, STEP, Cause::Unknown)]
    {
        let mut bench = Bench::new();
        bench.flow(holes, |it| {
            it.vitals.lost += 1;
            it.paths.iter_mut().for_each(|it| it.receive.missing += 50);
        });
        bench.step(away);
        assert_eq!(bench.verdicts()[0].0, cause);
    }
}

#[test]
fn a_loss_that_a_switchboard_passes_on_is_not_blamed_on_these_paths() {
    let mut bench = Bench::new();
    bench.vitals.is_switched = true;
    bench.flow(12, |it| it.vitals.is_upstream_down = true);
    (bench.vitals.is_upstream_down, bench.vitals.lost) = (false, 700);
    assert_eq!(bench.verdicts(), [(Cause::Upstream, 720)]);
    bench.vitals.lost += 2;
    assert_eq!(bench.verdicts()[0].0, Cause::Unknown);
    (bench.vitals.shed, bench.vitals.lost_upstream, bench.vitals.sent_lost) = (9, 9, 9);
    assert_eq!(bench.verdicts()[0].0, Cause::Upstream);
}

#[test]
fn a_loss_with_no_evidence_has_an_unknown_cause_and_a_stall_with_no_loss_is_no_incident() {
    let mut bench = Bench::new();
    (bench.vitals.lost, bench.vitals.given_up) = (2, 2);
    assert_eq!(bench.verdicts(), [(Cause::Unknown, 1)]);
    bench.step(STEP);
    assert_eq!(bench.verdicts(), []);
}

#[test]
fn a_new_session_is_a_restart_unless_control_has_passed() {
    let (mut bench, console) = (Bench::new(), Console::new(1));
    for (controller, cause) in [(None, Cause::PeerRestarted), (console, Cause::Handover)] {
        bench.silence(6, 0);
        (bench.vitals.last_session_ended, bench.vitals.controller) = (bench.now, controller);
        let [incident] = &bench.incidents()[..] else { panic!("not one incident") };
        assert_eq!((incident.cause, incident.controller), (cause, None));
    }
}

#[test]
fn an_hours_outage_is_one_incident_whose_trace_keeps_both_its_ends() {
    let mut bench = Bench::new();
    bench.silence(72_000, 9_000);
    let [incident] = &bench.incidents()[..] else { panic!("not one incident") };
    assert_eq!(
        (incident.cause, incident.gap_ms, incident.lost),
        (Cause::PathsDown, 3_600_000, 3_600_000)
    );
    let steps = &incident.trace.steps;
    assert_eq!(steps.len(), tape::STEPS);
    assert!(steps[..15].iter().chain(&steps[52..]).all(|it| (it.ms, it.received) == (50, 50)));
    assert!(tape::STEPS * (size_of::<Step>() + 3 * size_of::<PathStep>()) < 5_000);
}

#[test]
fn an_overload_is_reported_while_it_lasts_and_each_loss_once() {
    let mut bench = Bench::new();
    bench.flow(500, |it| {
        (it.vitals.lost, it.vitals.paused) = (it.vitals.lost + 9, it.vitals.paused + 9)
    });
    assert_eq!(bench.news.len(), 2);
    let incidents = bench.incidents();
    assert!(incidents.iter().all(|it| it.cause == Cause::Overloaded));
    assert_eq!(incidents.iter().map(|it| it.lost).sum::<u64>(), 4_500);
}

#[test]
fn only_a_lasting_change_of_a_path_is_news() {
    let mut bench = Bench::new();
    for (steps, works, port) in [(5, false, 2), (20, true, 1), (40, false, 2), (40, true, 3)] {
        bench.flow(steps, |it| (it.paths[1].works, it.paths[1].relay) = (works, relay(port)));
    }
    let moved = PathChange::Relay { from: relay(1).unwrap(), to: relay(3).unwrap() };
    let changes =
        bench.news.iter().map(|it| if let &News::Path(1, it) = it { Some(it) } else { None });
    assert!(changes.eq([PathChange::Down, moved, PathChange::Up].map(Some)), "{:?}", bench.news);
}

#[test]
fn each_second_is_good_bad_unavailable_or_on_standby() {
    let mut bench = Bench::new();
    let seconds = |bench: &Bench| {
        let ServiceSeconds { good, bad, unavailable, standby } = bench.recorder.seconds();
        [good, bad, unavailable, standby].map(|it| it.round() as u32)
    };
    bench.vitals.sent_lost += 1;
    bench.flow(20, |_| ());
    bench.vitals.sent_lost += 2;
    bench.flow(20, |_| ());
    assert_eq!(seconds(&bench), [6, 1, 0, 0]);
    bench.silence(600, 0);
    assert_eq!(seconds(&bench), [6, 1, 30, 0]);
    // The peer is heard, but nothing reaches it.
    bench.flow(60, |it| it.vitals.unanswered = it.vitals.unanswered + STEP);
    assert_eq!(seconds(&bench), [6, 1, 33, 0]);
    // A standby that loses its own links knows nothing of the crane.
    for contact in [Contact::Standby, Contact::Searching, Contact::Waiting] {
        bench.flow(40, |it| it.vitals.contact = contact);
    }
    assert_eq!(seconds(&bench), [6, 1, 35, 4]);
}
