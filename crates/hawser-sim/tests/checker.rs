//! The checker passes an honest record, and catches each way of breaking a promise.

mod common;

use std::ops::Range;

use common::{one_path, with_also};
use hawser_sim::checker::{Checker, Offence, Peer, Seen, Verdict};
use hawser_sim::link::Wire;
use hawser_sim::payload::Payloads;
use hawser_sim::report::Report;
use hawser_sim::scenario::{Change, End, Scenario, StreamRef};
use hawser_sim::time::MILLI;

/// A record in the making, in milliseconds. As behind a gateway, the sender learns no numbers.
struct Record {
    checker: Checker,
    payloads: Payloads,
    now: u64,
    sent_at: Vec<u64>,
    len: usize,
    epoch: u64,
    /// The index of the epoch's number zero.
    base: u64,
    /// The sender does learn its numbers.
    numbers: bool,
}

impl Record {
    fn new() -> Self {
        Self::of(&one_path("", ""))
    }

    fn of(scenario: &Scenario) -> Self {
        Self::of_stream(scenario, 0.into())
    }

    fn of_stream(scenario: &Scenario, stream: StreamRef) -> Self {
        let (checker, payloads) = (Checker::new(scenario, stream), Payloads::new(scenario, stream));
        let mut record = Self {
            checker,
            payloads,
            now: 0,
            sent_at: vec![],
            len: 100,
            epoch: 0,
            base: 0,
            numbers: false,
        };
        record.new_epoch();
        record
    }

    fn wait(&mut self, millis: u64) -> &mut Self {
        self.now += millis;
        self
    }

    fn send(&mut self, count: usize) -> &mut Self {
        for _ in 0..count {
            let index = self.checker.sent(self.now * MILLI, self.len);
            if self.numbers {
                self.checker.numbered(self.now * MILLI, index, self.epoch, index - self.base);
            }
            self.sent_at.push(self.now);
        }
        self
    }

    fn got(&mut self, seen: Seen<'_>) -> &mut Self {
        self.checker.got(self.now * MILLI, seen);
        self
    }

    fn new_epoch(&mut self) -> &mut Self {
        (self.epoch, self.base) = (self.epoch + 1, self.sent_at.len() as u64);
        self.got(Seen::NewEpoch { epoch: self.epoch })
    }

    fn end_epoch(&mut self, next: u64) -> &mut Self {
        self.got(Seen::EpochEnded { epoch: self.epoch, next })
    }

    fn deliver_altered(&mut self, seq: u64, alter: impl Fn(&mut Vec<u8>, &mut u64)) -> &mut Self {
        let mut payload = vec![0; self.len];
        self.payloads.fill(self.base + seq, &mut payload);
        let mut valid_until = (self.sent_at[(self.base + seq) as usize] + 60) * MILLI;
        alter(&mut payload, &mut valid_until);
        self.got(Seen::Delivered { epoch: self.epoch, seq, payload: &payload, valid_until })
    }

    fn deliver(&mut self, seqs: Range<u64>) -> &mut Self {
        seqs.fold(self, |record, seq| record.deliver_altered(seq, |_, _| ()))
    }

    fn lose(&mut self, seqs: Range<u64>) -> &mut Self {
        self.got(Seen::Lost { epoch: self.epoch, seqs })
    }

    fn incident(&mut self, end: End, change: Change) -> &mut Self {
        self.checker.incident(self.now * MILLI, end, change);
        self
    }

    /// Sends a message every millisecond, and reports each as lost at once.
    fn lose_for(&mut self, millis: u64) -> &mut Self {
        (0..millis).fold(self, |record, _| {
            let seq = record.sent_at.len() as u64 - record.base;
            record.send(1).lose(seq..seq + 1).wait(1)
        })
    }

    fn deliver_one(&mut self) -> &mut Self {
        let seq = self.sent_at.len() as u64 - self.base;
        self.send(1).deliver(seq..seq + 1)
    }

    fn incident_at(&mut self, peer: Peer, change: Change) -> &mut Self {
        self.checker.incident_at(self.now * MILLI, peer, change);
        self
    }

    /// The receiver leaves its epoch, in which all was accounted for, for a new one with `sender`.
    fn hand_over_to(&mut self, sender: Peer) -> &mut Self {
        self.end_epoch(self.sent_at.len() as u64 - self.base).new_epoch();
        self.checker.got_at(self.now * MILLI, sender, Seen::NewEpoch { epoch: self.epoch });
        self.numbers = true;
        self
    }

    fn finish(&mut self) -> Verdict {
        std::mem::replace(&mut self.checker, Self::new().checker).finish(self.now * MILLI)
    }

    #[track_caller]
    fn commits(&mut self, offences: &[Offence]) -> Verdict {
        let verdict = self.finish();
        assert!(verdict.offences.keys().eq(offences), "{:?}", verdict.examples);
        verdict
    }
}

/// Three messages sent 10 ms ago, of which the first has been delivered.
fn begun() -> Record {
    let mut record = Record::new();
    record.wait(100).send(3).wait(10).deliver(0..1);
    record
}

#[test]
fn an_honest_record_is_counted() {
    let verdict = begun().wait(50).lose(1..2).deliver(2..3).commits(&[]);
    assert_eq!((verdict.sent, verdict.bytes, verdict.missed, verdict.lost), (3, 300, 1, 1));
    assert_eq!((verdict.delays.quantile(1.0), verdict.longest_gap), (60 * MILLI, 50 * MILLI));
}

#[test]
fn wrong_bytes_and_lengths() {
    let alterations: [fn(&mut Vec<u8>); 4] =
        [|m| m[0] ^= 1, |m| m[99] ^= 1, |m| m.truncate(96), |m| m.clear()];
    for alter in alterations {
        begun().deliver(1..2).deliver_altered(2, |m, _| alter(m)).commits(&[Offence::WrongBytes]);
    }
    let first = Record::new().send(2).deliver_altered(0, |m, _| m[7] ^= 1).deliver(1..2).finish();
    assert!(first.offences.contains_key(&Offence::WrongBytes));
}

#[test]
fn a_number_accounted_for_twice() {
    begun().deliver(0..3).commits(&[Offence::Duplicate]);
    begun().deliver(1..3).lose(2..3).commits(&[Offence::Duplicate]);
    begun().lose(1..3).lose(1..3).commits(&[Offence::Duplicate]);
}

#[test]
fn a_message_out_of_order() {
    begun().deliver(2..3).deliver(1..2).commits(&[Offence::OutOfOrder, Offence::Missing]);
    begun().lose(1..3).deliver(2..3).commits(&[Offence::OutOfOrder]);
}

#[test]
fn a_message_missing_in_the_middle_at_the_end_or_at_the_start() {
    assert_eq!(begun().deliver(2..3).commits(&[Offence::Missing]).breaches(), 1);
    assert!(!begun().checker.is_settled());
    assert_eq!(begun().commits(&[Offence::Missing]).breaches(), 2);
    let mut record = Record::new();
    record.send(2).base = 1;
    record.deliver(0..1).commits(&[Offence::Missing]);
}

#[test]
fn a_loss_of_what_was_never_sent() {
    begun().lose(1..u64::MAX).commits(&[Offence::Invented]);
    Record::new().send(2).lose(0..3).commits(&[Offence::Invented]);
}

#[test]
fn a_late_message_is_a_breach_unless_it_is_reported() {
    begun().deliver(1..2).wait(51).deliver(2..3).commits(&[Offence::SilentlyLate]);
    let late = Seen::Late { epoch: 1, seq: 2 };
    let verdict = begun().deliver(1..2).wait(51).deliver(2..3).got(late).commits(&[]);
    assert_eq!((verdict.late_reported, verdict.missed), (1, 1));
    assert!(!Report::new(&one_path("", ""), &verdict, &Wire::default()).pass);
}

#[test]
fn a_needless_late_report_is_one_miss_however_late_or_often_it_comes() {
    for wait_ms in [1, 5_000] {
        let late = || Seen::Late { epoch: 1, seq: 1 };
        let mut record = begun();
        record.deliver(1..3).wait(wait_ms).send(1).deliver(3..4);
        let verdict = record.got(late()).got(late()).commits(&[]);
        assert_eq!((verdict.needlessly_late, verdict.late_reported, verdict.missed), (1, 0, 1));
        assert_eq!(verdict.timeline.iter().map(|slot| slot.missed).sum::<u64>(), 1);
    }
}

#[test]
fn a_stall_inside_the_send_is_a_miss_but_no_breach() {
    let mut record = Record::new();
    record.send(1).checker.send_returned(5 * MILLI);
    let verdict = record.wait(63).deliver_altered(0, |_, until| *until += 4 * MILLI).commits(&[]);
    assert_eq!(verdict.missed, 1);
}

#[test]
fn a_valid_until_beyond_the_deadline() {
    let mut record = begun();
    record.deliver(1..2).deliver_altered(2, |_, until| *until += 1);
    record.commits(&[Offence::FalseValidUntil]);
}

#[test]
fn an_overdue_loss_while_a_path_works() {
    begun().wait(150).lose(1..3).commits(&[]);
    assert_eq!(begun().wait(151).lose(1..3).commits(&[Offence::LossOverdue]).breaches(), 0);
    // The time of a loss counts even if it can be tied to its send only later.
    let mut record = Record::new();
    record
        .wait(100)
        .send(1)
        .wait(161)
        .lose(0..1)
        .send(1)
        .deliver(1..2)
        .commits(&[Offence::LossOverdue]);
    // The path's own fades may be to blame.
    let mut record = Record::of(&one_path("loss = 0.05, burst_ms = 100", ""));
    record.send(2).deliver(0..1).wait(300).lose(1..2).commits(&[]);
}

#[test]
fn a_blackout_must_be_reported_and_then_numbered() {
    let cut = one_path("", "[[faults]]\ndo = 'cut'\npath = 'only'\nat_s = 0.01\nfor_s = 2");
    let blackout = |notice, wait, offences| {
        let mut record = Record::of(&cut);
        record.send(3).deliver(0..1).wait(200).got(notice).wait(wait).lose(1..3).commits(offences);
    };
    blackout(Seen::LinkDown, 1_900, &[]);
    blackout(Seen::LinkUp, 1_900, &[Offence::BlackoutUnreported]);
    blackout(Seen::LinkDown, 2_900, &[Offence::LossOverdue]);
}

#[test]
fn a_kill_excuses_the_messages_around_it_and_no_others() {
    let mut record = begun();
    record.deliver(1..3).wait(100).send(2).wait(10).deliver(3..4);
    record.incident(End::Sender, Change::Kill).wait(200).send(5);
    record.incident(End::Sender, Change::Restart).wait(30).end_epoch(4).new_epoch();
    record.send(2).wait(10).deliver(0..1).wait(1).send(1).wait(60).lose(1..3);
    let verdict = record.commits(&[]);
    assert_eq!((verdict.sent, verdict.left_out, verdict.missed), (13, 9, 1));
    assert_eq!((verdict.resume, verdict.epochs), (40 * MILLI, 2));
}

#[test]
fn a_pause_excuses_no_missing_number() {
    let mut record = begun();
    record.incident(End::Receiver, Change::Pause).wait(300).incident(End::Receiver, Change::Wake);
    record.end_epoch(1).new_epoch().send(1).deliver(0..1).commits(&[Offence::Missing]);
}

#[test]
fn a_refused_send_is_a_miss_but_no_breach() {
    let mut record = begun();
    record.deliver(1..3).end_epoch(3).send(2).checker.refused(110 * MILLI, 2);
    assert_eq!(record.new_epoch().send(1).deliver(0..1).commits(&[]).missed, 2);
}

#[test]
fn a_stream_that_never_resumes_is_timed_to_the_end() {
    let mut record = begun();
    record.incident(End::Receiver, Change::Kill).incident(End::Receiver, Change::Restart);
    assert_eq!(record.wait(1).send(1).wait(999).commits(&[]).resume, 1_000 * MILLI);
    assert_eq!(Record::new().send(1).lose(0..1).wait(700).commits(&[]).heal, 700 * MILLI);
}

/// The spare has begun the second epoch. Four messages of the first have no number yet.
fn taken_over_early(end: End) -> Record {
    let mut record = Record::new();
    record.checker = record.checker.with_spare(end);
    record.wait(1000).send(2).deliver(0..2).send(4).wait(10);
    if end == End::Sender {
        record.end_epoch(2);
    }
    record.new_epoch().wait(1).send(2).deliver(0..2);
    record
}

#[test]
fn an_early_takeover_is_a_lapse_and_excuses_only_its_own_gap() {
    let offences = |record: Record| {
        Vec::from_iter(record.checker.finish(record.now * MILLI).offences.into_keys())
    };
    for end in End::BOTH {
        let mut record = taken_over_early(end);
        record.wait(1).incident(end, Change::Kill).incident(end, Change::Restart);
        record.wait(1).send(1).deliver(2..3);
        assert_eq!(offences(record), [Offence::NeedlessHandover]);

        let mut record = taken_over_early(end);
        record.wait(1).send(1);
        assert_eq!(offences(record), [Offence::Missing, Offence::NeedlessHandover]);

        // With no early takeover, a kill must still end the epoch.
        let mut record = Record::new();
        record.checker = record.checker.with_spare(end);
        record.incident(end, Change::Kill).incident(end, Change::Restart);
        record.wait(1).send(1).deliver(0..1);
        assert_eq!(offences(record), [Offence::MixedEpochs]);
    }
    // Only a former receiver may go on in the first epoch, and its numbers are still checked.
    for (end, seqs, expected) in [
        (End::Receiver, 2..4, &[Offence::NeedlessHandover][..]),
        (End::Receiver, 1..4, &[Offence::Duplicate, Offence::NeedlessHandover]),
        (End::Sender, 2..4, &[Offence::MixedEpochs, Offence::NeedlessHandover]),
    ] {
        let mut record = taken_over_early(end);
        record.got(Seen::Lost { epoch: 1, seqs });
        assert_eq!(offences(record), expected);
    }
}

#[test]
fn mixed_epochs() {
    let restarted = || {
        let mut record = begun();
        record.incident(End::Receiver, Change::Kill).incident(End::Receiver, Change::Restart);
        record
    };
    let renewed = || {
        let mut record = restarted();
        record.new_epoch().send(2).deliver(0..1);
        record
    };
    renewed().deliver(1..2).commits(&[]);
    let old_loss = Seen::Lost { epoch: 1, seqs: 1..2 };
    renewed().got(old_loss).deliver(1..2).commits(&[Offence::MixedEpochs]);
    let payloads = renewed().payloads;
    renewed().deliver_altered(1, |m, _| payloads.fill(1, m)).commits(&[Offence::MixedEpochs]);
    restarted().got(Seen::NewEpoch { epoch: 1 }).commits(&[Offence::MixedEpochs]);
    restarted().lose(1..3).send(1).deliver(3..4).commits(&[Offence::MixedEpochs]);
}

#[test]
fn an_epoch_must_end_in_so_many_words() {
    begun().deliver(1..3).new_epoch().commits(&[Offence::FalseEpochEnd]);
    begun().deliver(1..3).end_epoch(2).commits(&[Offence::FalseEpochEnd]);
}

#[test]
fn short_messages_are_checked_once_their_numbers_are_known() {
    let mut record = Record::new();
    record.len = 3;
    record.send(2).deliver(0..1).deliver_altered(1, |m, _| m[2] ^= 1).len = 8;
    record.send(1).deliver(2..3).commits(&[Offence::WrongBytes]);

    let mut record = Record::new();
    record.len = 0;
    (0..2).for_each(|n| record.send(1).checker.numbered(0, n, 1, n));
    assert_eq!(record.deliver(0..2).commits(&[]).missed, 0);
}

#[test]
fn verdicts_travel_and_add_up_to_a_report() {
    let good = begun().deliver(1..3).finish();
    let bad = begun().lose(1..2).deliver(2..3).finish();
    let mut sum: Verdict = serde_json::from_str(&serde_json::to_string(&bad).unwrap()).unwrap();
    sum.merge(&good);
    let report = |expect| Report::new(&one_path("", expect), &sum, &Wire::default());
    assert!(report("[expect]\non_time = 0.83\nworst_stream_on_time = 0.66\np99_ms = 10").pass);
    for expect in ["on_time = 0.84", "worst_stream_on_time = 0.67", "p50_ms = 9.9", "heal_ms = 9"] {
        let report =
            Report::new(&one_path("", &format!("[expect]\n{expect}")), &sum, &Wire::default());
        assert_eq!((report.pass, report.failures.len()), (false, 1), "{expect}");
    }
    assert_eq!((report("").timeline[1].sent, report("").timeline[1].missed), (6, 1));
}

#[test]
fn an_also_stream_has_its_own_deadline_figures_and_expectations() {
    let report = |keys: &str, wait| {
        let scenario = with_also(keys);
        let mut also = Record::of_stream(&scenario, StreamRef { main: 0, also: Some(0) });
        let mut sum = begun().deliver(1..3).finish();
        sum.merge(&also.send(2).lose(0..1).wait(wait).deliver(1..2).finish());
        Report::new(&scenario, &sum, &Wire::default())
    };
    let met = report("expect = { on_time = 0.5, p99_ms = 61 }", 60);
    assert!(met.pass, "{met}");
    assert_eq!(
        (met.sent, met.on_time, met.also["x"].sent, met.also["x"].on_time),
        (3, 1.0, 2, 0.5)
    );
    for expect in
        ["on_time = 0.6", "worst_stream_on_time = 0.6", "p99_ms = 9", "longest_gap_ms = 9"]
    {
        let failures = report(&format!("expect = {{ {expect} }}"), 10).failures;
        assert!(matches!(&failures[..], [only] if only.starts_with("also.x: ")), "{failures:?}");
    }
    assert!(report("deadline_ms = 100", 100).pass);
    let late = report("deadline_ms = 100", 101);
    assert_eq!((late.pass, late.breaches, late.offences[&Offence::SilentlyLate]), (false, 1, 1));
}

#[test]
fn the_receiver_of_a_back_stream_is_at_the_scenarios_sender() {
    let breaches = |killed| {
        let stream = StreamRef { main: 0, also: Some(0) };
        let mut record = Record::of_stream(&with_also("direction = 'back'"), stream);
        // Only a receiver that was killed need not report the end of its epoch.
        record.incident(killed, Change::Kill).incident(killed, Change::Restart);
        record.new_epoch().deliver_one().finish().breaches()
    };
    assert_eq!(End::BOTH.map(breaches), [0, 1]);
}

#[test]
fn a_message_of_another_stream_of_the_connection_is_wrong_bytes() {
    let scenario = with_also("");
    let mut record = Record::of(&scenario);
    record.payloads = Payloads::new(&scenario, StreamRef { main: 0, also: Some(0) });
    record.numbers = true;
    record.deliver_one().commits(&[Offence::WrongBytes]);
}

#[test]
fn what_is_left_out_after_a_restart_is_bounded() {
    let missed = |expect| {
        let mut record = Record::of(&one_path("", expect));
        record.incident(End::Sender, Change::Kill).incident(End::Sender, Change::Restart);
        record.end_epoch(0).new_epoch().lose_for(3_000).deliver_one().commits(&[]).missed
    };
    assert_eq!(missed(""), 2_499);
    assert_eq!(missed("[expect]\nresume_ms = 2000"), 999);
}

#[test]
fn a_stall_is_timed_from_when_a_path_worked_and_only_beyond_chance() {
    let stall_ms = |far: &str, rest: &str, millis| {
        let mut record = Record::of(&one_path(far, rest));
        record.wait(1).deliver_one().lose_for(millis).deliver_one().finish().stall / MILLI
    };
    // The last missed message would have needed the path's 6 ms.
    assert_eq!(stall_ms("", "", 600), 605);
    // The handshakes take 184 ms, and the evidence 100 ms more.
    assert_eq!((stall_ms("", "", 280), stall_ms("", "", 290)), (0, 295));
    let fault = |keys| format!("[[faults]]\npath = 'only'\nat_s = 0\nfor_s = 0.2\n{keys}");
    assert_eq!(stall_ms("", &fault("do = 'cut'"), 600), 406);
    assert_eq!(stall_ms("", &fault("do = 'degrade'\nset = { delay_ms = 105 }"), 600), 306);
    assert_eq!(stall_ms("loss = 0.05", "", 600), 605);
    assert_eq!(stall_ms("loss = 0.05, burst_ms = 100", "", 600), 0);
    assert_eq!(stall_ms("loss = 0.05, burst_ms = 100", "", 6_000), 6_005);
    for too_slow in ["jitter_ms = 20", "rate_mbit = 1", "real_mtu = 1000"] {
        assert_eq!(stall_ms(too_slow, "", 600), 0, "{too_slow}");
    }
}

#[test]
fn a_stall_is_timed_on_the_ports_own_5g() {
    let far = "jitter_ms = 2, loss = 0.02, burst_packets = 20, burst_shape = 'fixed'";
    let stall_ms = |rate_mbit: &str| {
        let text =
            common::one_path_text(far, "").replace("1000, bytes = 100", "2000, bytes = 1200");
        let text =
            text.replace("rate_mbit = 100", rate_mbit).replace("delay_ms = 5", "delay_ms = 20");
        let mut record = Record::of(&text.replace("steady", "console").parse().unwrap());
        record.wait(1).deliver_one().lose_for(640).deliver_one().finish().stall / MILLI
    };
    assert_eq!(["rate_mbit = 40", "rate_mbit = 30"].map(stall_ms), [660, 0]);
}

/// Whether a report that comes 200 ms after the send is held against the transport.
fn is_overdue(scenario: &Scenario, sent_ms: u64) -> bool {
    let mut record = Record::of(scenario);
    record.wait(sent_ms).send(2).deliver(0..1).wait(200).lose(1..2);
    record.finish().offences.contains_key(&Offence::LossOverdue)
}

#[test]
fn a_fall_of_the_rate_excuses_only_the_queue_that_no_sender_could_avoid() {
    let fall = "[[faults]]\ndo = 'degrade'\npath = 'only'\nat_s = 1\nset = { rate_mbit = 25 }";
    // For 32 ms the sender cannot know, and what it sends in that time takes 128 ms to leave.
    let overdue = [700, 1_050, 1_150].map(|at| is_overdue(&one_path("", fall), at));
    assert_eq!(overdue, [true, false, true]);
}

#[test]
fn a_short_fall_of_the_rate_excuses_no_stall_after_its_queue_has_drained() {
    let stall_ms = |mbit: u32| {
        let fall = "[[faults]]\ndo = 'degrade'\npath = 'only'\nat_s = 1\nfor_s = 0.01";
        let scenario = one_path("", &format!("{fall}\nset = {{ rate_mbit = {mbit} }}"));
        let mut record = Record::of(&scenario);
        record.wait(1_000).deliver_one().lose_for(640).deliver_one().finish().stall / MILLI
    };
    // The first is too deep to count as only slower, so it is a fault like any other.
    let [fault, fall] = [11, 12].map(stall_ms);
    assert!(fault > 500 && fall + 1 >= fault, "{fault} and {fall} ms");
}

#[test]
fn short_fades_excuse_a_late_report_only_if_they_really_hid_the_path() {
    assert!(is_overdue(&one_path("loss = 0.05, burst_ms = 10", ""), 1_000));
    assert!(!is_overdue(&one_path("loss = 0.99, burst_ms = 10", ""), 1_000));
}

#[test]
fn jitter_lengthens_the_time_to_join_a_path() {
    let slow = |far| Scenario { deadline_ms: 2_000.0, ..one_path(far, "") };
    let is_overdue = |far, sent_ms| {
        let mut record = Record::of(&slow(far));
        record.wait(sent_ms).send(2).deliver(0..1).wait(2_101).lose(1..2);
        record.finish().offences.contains_key(&Offence::LossOverdue)
    };
    assert!(is_overdue("", 100) && is_overdue("jitter_ms = 96", 410));
    assert!(!is_overdue("jitter_ms = 96", 100));
}

fn sender(host: usize, generation: u32) -> Peer {
    Peer { end: End::Sender, host, generation }
}

/// A stream whose own sender has generation 1, a second after its start.
fn with_rival(generation: u32) -> Record {
    let mut record = Record::new();
    record.incident_at(sender(0, 1), Change::Restart).hand_over_to(sender(0, 1));
    record.wait(1_000).deliver_one().wait(1).incident_at(sender(1, generation), Change::Restart);
    record
}

#[test]
fn a_sender_must_number_its_messages_and_epochs_in_turn() {
    let mut record = with_rival(0);
    assert!(record.checker.has_seen_every_number());
    assert!(!record.send(1).checker.has_seen_every_number());
    record.numbers = false;
    record.send(1).lose(1..3).commits(&[Offence::Invented]);

    let mut record = with_rival(0);
    record.checker.numbered(0, 0, 2, 0);
    record.commits(&[Offence::Invented]);

    for seen in [Seen::NewEpoch { epoch: 3 }, Seen::EpochEnded { epoch: 2, next: 0 }] {
        let mut record = with_rival(0);
        record.checker.got_at(0, sender(0, 1), seen);
        record.commits(&[Offence::FalseEpochEnd]);
    }
}

#[test]
fn only_another_consoles_copy_of_a_delivered_message_may_be_reported_and_only_once_as_lost() {
    // Host 0 has delivered two messages. Then `host` numbers them, in a new epoch.
    let renumber = |record: &mut Record, host| {
        record.hand_over_to(sender(host, 0)).base = 0;
        (0..2).for_each(|index| record.checker.numbered(0, index, record.epoch, index));
    };
    let woken = |host, has_consoles| {
        let mut record = Record::new();
        if has_consoles {
            record.checker.expect_handovers();
        }
        renumber(record.send(2).deliver(0..2), host);
        record
    };
    let is_mixed = |it: &mut Record| it.finish().offences.contains_key(&Offence::MixedEpochs);
    assert!(!is_mixed(woken(1, true).lose(0..2)));
    assert!(is_mixed(woken(1, true).deliver(0..1)));
    assert!(is_mixed(woken(0, true).lose(0..2)));
    assert!(is_mixed(woken(1, false).lose(0..2)));
    let mut twice = woken(1, true);
    renumber(twice.lose(0..2), 1);
    assert!(is_mixed(twice.lose(0..2)));
    // It has numbered only two of the three, so the third loss is not of its copy.
    let mut more = Record::new();
    more.checker.expect_handovers();
    renumber(more.send(3).deliver(0..3), 1);
    assert!(!more.lose(0..3).finish().offences.is_empty());
}

#[test]
fn only_a_higher_generation_may_take_the_stream_from_a_live_peer() {
    with_rival(2).hand_over_to(sender(1, 2)).deliver_one().commits(&[]);
    with_rival(1).hand_over_to(sender(1, 1)).deliver_one().commits(&[Offence::NeedlessHandover]);
}

#[test]
fn a_lower_generation_may_not_take_the_stream_even_from_a_dead_peer() {
    for (generation, offences) in [(1, &[][..]), (0, &[Offence::LowerGeneration])] {
        let mut record = with_rival(generation);
        record.incident_at(sender(0, 1), Change::Kill).wait(200);
        record.hand_over_to(sender(1, generation)).deliver_one().commits(offences);
    }
}

#[test]
fn deliveries_do_not_end_the_stall_of_a_higher_generation() {
    for (generation, stall_ms) in [(1, 0), (2, 706)] {
        let mut record = with_rival(generation);
        (0..700).for_each(|_| _ = record.wait(1).deliver_one());
        assert_eq!(record.commits(&[]).stall, stall_ms * MILLI);
    }
}

#[test]
fn the_death_of_a_standby_begins_a_new_stall_only_if_it_may_be_taking_over() {
    let stall_ms = |generation, before, after| {
        let mut record = with_rival(generation);
        record.incident_at(sender(0, 1), Change::Kill).incident_at(sender(0, 1), Change::Restart);
        record.checker.reaches_its_peer(sender(1, generation));
        record.lose_for(before).incident_at(sender(1, generation), Change::Kill).lose_for(after);
        record.finish().stall / MILLI
    };
    assert!(stall_ms(1, 300, 300) < 500 && stall_ms(0, 300, 300) > 500);
    assert!(stall_ms(1, 600, 300) > 500 && stall_ms(1, 300, 600) > 500);
}

/// Nothing in the record shows that the standby had begun to take over.
#[test]
fn the_death_of_a_standby_that_took_nothing_over_hides_no_stall() {
    let mut record = with_rival(1);
    record.incident_at(sender(0, 1), Change::Kill).incident_at(sender(0, 1), Change::Restart);
    record.lose_for(400).incident_at(sender(1, 1), Change::Kill).lose_for(400);
    let stall_ms = record.finish().stall / MILLI;
    assert!(stall_ms > 500, "a stall is hidden");
}
