//! What a row of the table plays, and the outcomes that it can demand.

use std::cell::OnceCell;
use std::ops::Range;

use hawser_sim::Outcome;
use hawser_sim::scenario::Scenario;
use hawser_testkit::seeds::{Figure, Run, on_seeds};

use crate::capacity::{RECEIVER, RECEIVER_OF_SLOW_STREAMS, SENDER, Thread};
use crate::demands;

/// Makes a test of each row: its name, its [`Case`], the seconds in which the shares count, and the outcomes of [`Played`].
macro_rules! table {
    ($($(#[$doc:meta])* $name:ident: $case:expr, $times:expr
        => $($outcome:ident($($limit:expr),*) $(unless $bug:literal)?),+;)*) => {$(
        $(#[$doc])*
        #[test]
        fn $name() {
            $case.play($times, |played| { $(played.$outcome($($limit),*)$(.open_bug($bug))?;)+ });
        }
    )*};
}
pub(crate) use table;

pub const COMMANDS: &str =
    "[[streams.also]]\nname = 'commands'\ntraffic = 'steady'\npps = 50\nbytes = 64\n";

/// One thread, its streams, and its troubles.
pub struct Case {
    thread: &'static Thread,
    streams: String,
    /// The keys of the thread that a calm run has too.
    keys: String,
    trouble: String,
    own_seeds: u64,
}

/// A sender's thread, with video for this share of its capacity.
pub fn sender(load: f64) -> Case {
    Case::new(&SENDER, load)
}

/// The same for a receiver's.
pub fn receiver(load: f64) -> Case {
    Case::new(&RECEIVER, load)
}

/// A receiver's thread, with slow streams for this share of its capacity.
pub fn receiver_of_slow_streams(load: f64) -> Case {
    Case::new(&RECEIVER_OF_SLOW_STREAMS, load)
}

impl Case {
    fn new(thread: &'static Thread, load: f64) -> Self {
        let (keys, trouble) = Default::default();
        let streams = if load > 0.0 { thread.load(load) } else { String::new() };
        Self { thread: thread.measured(), streams, keys, trouble, own_seeds: 1 }
    }

    /// Adds keys or tables to the streams.
    pub fn and(self, streams: impl AsRef<str>) -> Self {
        Self { streams: self.streams + streams.as_ref(), ..self }
    }

    /// The video's messages have this size.
    pub fn bytes(self, bytes: u32) -> Self {
        Self { streams: self.streams.replace("bytes = 1200", &format!("bytes = {bytes}")), ..self }
    }

    /// Each crane also has commands, of high priority.
    pub fn commands(self) -> Self {
        self.and(COMMANDS).and("priority = 'high'\n")
    }

    /// Further load, which ends at this time.
    pub fn more_until(self, load: f64, until_s: f64) -> Self {
        let more = self.thread.load(load);
        self.and(format!("{more}until_s = {until_s:.1}\n"))
    }

    /// The application takes so long for each batch of messages.
    pub fn batch_us(self, micros: u32) -> Self {
        Self { keys: format!("batch_us = {micros}\n"), ..self }
    }

    /// The thread stands still for the last `for_ms` of `every_ms`.
    pub fn stalls(self, for_ms: u32, every_ms: u32) -> Self {
        self.trouble(format!("preempted = {{ for_ms = {for_ms}, every_ms = {every_ms} }}"))
    }

    /// It is stopped while it polls, from 1 s on.
    pub fn stopped(self, for_ms: u32) -> Self {
        let times = format!("for_ms = {for_ms}, every_ms = {}", for_ms + 1000);
        self.trouble(format!("preempted = {{ {times}, interrupts = true }}"))
    }

    pub fn trouble(self, keys: impl AsRef<str>) -> Self {
        Self { trouble: format!("{}{}\n", self.trouble, keys.as_ref()), ..self }
    }

    /// The seeds from 1 to this one must each keep every limit.
    pub fn own_seeds(self, own_seeds: u64) -> Self {
        Self { own_seeds, ..self }
    }

    pub fn play(&self, times: Range<f64>, judge: impl Fn(&mut Played) + Sync) {
        on_seeds(1..=self.own_seeds, |run| {
            let outcome = self.once(run.seed, &times, &self.trouble);
            judge(&mut Played { run, outcome, case: self, times: &times, calm: OnceCell::new() });
        });
    }

    pub fn once(&self, seed: u64, times: &Range<f64>, trouble: &str) -> Outcome {
        let rest = self.keys.clone() + trouble;
        let port = self.thread.port(&self.streams, [times.start, times.end], &rest);
        let outcome = hawser_sim::run(&Scenario { seed, ..port });
        assert_eq!(outcome.report.breaches, 0, "{outcome}");
        outcome
    }
}

/// One run of a case. It has kept every promise of safety.
pub struct Played<'a> {
    pub run: &'a mut Run,
    pub outcome: Outcome,
    case: &'a Case,
    times: &'a Range<f64>,
    calm: OnceCell<Outcome>,
}

/// How often the operator is told that the host is overloaded.
pub fn alarms(outcome: &Outcome) -> f64 {
    let alarms = outcome.diagnostics.alarms.iter();
    alarms.filter(|(alarm, _)| alarm.starts_with("this host")).map(|(_, &count)| count as f64).sum()
}

impl Played<'_> {
    /// The share of the main streams that is on time.
    pub fn on_time(&mut self, least: f64) -> &mut Figure {
        self.run.share("on_time", self.outcome.report.on_time, least)
    }

    pub fn on_time_in_each_run(&mut self, least: f64) {
        self.run.share_of_each_run("on_time", self.outcome.report.on_time, least);
    }

    /// The same for the streams of this name.
    pub fn stream(&mut self, name: &str, least: f64) -> &mut Figure {
        self.run.share(name, self.outcome.report.also[name].on_time, least)
    }

    pub fn stream_in_each_run(&mut self, name: &str, least: f64) -> &mut Figure {
        self.run.share_of_each_run(name, self.outcome.report.also[name].on_time, least)
    }

    pub fn commands(&mut self, least: f64) -> &mut Figure {
        self.stream("commands", least)
    }

    pub fn worst_stream(&mut self, least: f64) -> &mut Figure {
        self.run.share("the worst stream", self.outcome.report.worst_stream_on_time, least)
    }

    pub fn worst_stream_in_each_run(&mut self, least: f64) {
        let worst = self.outcome.report.worst_stream_on_time;
        self.run.share_of_each_run("the worst stream", worst, least);
    }

    /// Streams for this share of the capacity have 99% on time.
    pub fn whole(&mut self, load: f64) -> &mut Figure {
        self.whole_streams(self.case.thread.count(load))
    }

    pub fn whole_streams(&mut self, least: usize) -> &mut Figure {
        self.run.at_least("whole", self.outcome.report.whole_streams as f64, least as f64)
    }

    /// Every loss gets its number in time.
    pub fn reports_in_time(&mut self) {
        demands::state(self.run, &self.outcome.report, |_, _| {});
    }

    /// The same, but an open bug delays some of those of the main streams.
    pub fn reports_in_time_unless(&mut self, bug: &str) {
        demands::state(self.run, &self.outcome.report, |key, figure| {
            if key == "loss_overdue" {
                figure.open_bug(bug);
            }
        });
    }

    pub fn reports_in_time_in_each_run(&mut self) {
        assert!(self.outcome.report.pass, "{:?}", self.outcome.report.failures);
    }

    /// The share of the messages whose loss may get its number late.
    pub fn reported_late(&mut self, most: f64) {
        let late: u64 = self.outcome.report.offences.values().sum();
        self.run.at_most("reported late", late as f64 / self.outcome.report.sent as f64, most);
    }

    /// The share of the messages that is not falsely named as late.
    pub fn not_named_late(&mut self, least: f64) -> &mut Figure {
        let named = self.outcome.report.needlessly_late as f64 / self.outcome.report.sent as f64;
        self.run.share("not named", 1.0 - named, least)
    }

    pub fn alarm(&mut self) {
        assert!(alarms(&self.outcome) > 0.0, "no alarm: {}", self.outcome);
    }

    pub fn no_alarm(&mut self) -> &mut Figure {
        self.run.at_most("alarms", alarms(&self.outcome), 0.0)
    }

    /// A receiver's pause shows in the senders' alarm.
    pub fn no_pause(&mut self) -> &mut Figure {
        let (alarms, paused) = (&self.outcome.diagnostics.alarms, self.outcome.diagnostics.paused);
        let asked = alarms.keys().filter(|it| it.starts_with("the peer is overloaded")).count();
        self.run.at_most("pauses", paused as f64 + asked as f64, 0.0)
    }

    /// For a thread that is only just full.
    pub fn alarm_or_all_on_time(&mut self) {
        if self.outcome.report.on_time < 0.999 {
            self.alarm();
        }
    }

    /// Shows that the case is an overload.
    pub fn misses_over(&mut self, share: f64) {
        assert!(self.outcome.report.on_time < 1.0 - share, "no overload: {}", self.outcome);
    }

    /// Shows that the stall is longer than the sockets can hold.
    pub fn overflows_its_sockets(&mut self) {
        assert!(self.outcome.diagnostics.socket_overflows > 1_000, "{}", self.outcome);
    }

    /// What the senders send, against the same run with no trouble.
    pub fn bytes_against_calm(&mut self, most: f64) -> &mut Figure {
        self.against_calm("bytes", most, |it| it.report.sender_ratio)
    }

    /// The same with what the relays add.
    pub fn all_bytes_against_calm(&mut self, most: f64) {
        self.against_calm("all bytes", most, |it| it.report.wire_ratio);
    }

    /// The bytes that the relays add, for each byte of messages.
    pub fn recoded(&mut self, most: f64) {
        let report = &self.outcome.report;
        self.run.at_most("recoded", report.wire_ratio - report.sender_ratio, most);
    }

    pub fn alarms_against_calm(&mut self, most: f64) {
        self.against_calm("alarms", most, alarms);
    }

    fn against_calm(&mut self, name: &str, most: f64, of: fn(&Outcome) -> f64) -> &mut Figure {
        let calm = of(self.calm.get_or_init(|| self.case.once(self.run.seed, self.times, "")));
        assert!(calm > 0.0, "the calm run has no {name}");
        self.run.at_most(&format!("{name} against calm"), of(&self.outcome) / calm, most)
    }
}
