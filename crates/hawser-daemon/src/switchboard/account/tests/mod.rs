//! Holds the status, the alerts, the incidents and the service level to what the applications have had.

mod board;
mod port;

use std::ops::Range;

use fastrand::Rng;
use hawser::stats::Period;
use hawser_proto::{Time, TimeDelta};

use self::port::{End, Fault, Port, TICK};
use super::{Account, Hearing, Seat, Sight};
use crate::diagnosis::Fault as Black;

const SECOND: TimeDelta = TimeDelta::from_secs(1);
const FAULTS: [Fault; 10] = {
    use Fault::*;
    [
        CraneCut,
        DeskCut,
        DeskDeaf,
        DeskStalls,
        HostStalls,
        PicturesDropped,
        PicturesLossy,
        PlayerStuck,
        PlayerDead,
        PlcDead,
    ]
};

/// What one application has had since some time.
struct Truth {
    /// From the last message before the longest pause to the next.
    gap: Range<Time>,
    /// The time of all the messages that it has not had.
    lacked: f64,
}

impl Truth {
    fn of(record: &[Time], span: Range<Time>) -> Self {
        let record = &record[record.partition_point(|&it| it < span.start)..];
        let longest = record.windows(2).max_by_key(|it| it[1] - it[0]).unwrap();
        let had = TICK * (record.len() as u64 - 1);
        Self { gap: longest[0]..longest[1], lacked: (span.end - span.start - had).as_secs_f64() }
    }

    fn length(&self) -> f64 {
        (self.gap.end - self.gap.start).as_secs_f64()
    }
}

/// Says where the monitor is over a second off.
#[derive(Default)]
struct Judge(Vec<String>);

impl Judge {
    fn near(&mut self, what: &str, said: f64, truth: f64) {
        self.holds(&format!("{what} is {said:.2} for {truth:.2}"), (said - truth).abs() <= 1.0);
    }

    fn holds(&mut self, what: &str, is_true: bool) {
        self.0.extend((!is_true).then(|| what.to_owned()));
    }

    /// All these ends together must have one incident for the gap, at its time.
    fn incidents<'a>(
        &mut self,
        whose: &str,
        ends: impl Iterator<Item = &'a mut End>,
        truth: &Truth,
    ) {
        let mut all = Vec::new();
        for end in ends {
            self.holds(&format!("{whose} would find a gap after a crash"), end.lasting.is_empty());
            all.extend(end.incidents.drain(..).filter(|it| it.gap_ms >= 500));
        }
        let count = format!("{whose} has {} incidents", all.len());
        self.holds(&count, all.len() <= 1 && (truth.length() < 1.0 || all.len() == 1));
        for it in all {
            let seconds = |time: Time| time.as_nanos() as f64 / 1e9;
            self.near(&format!("{whose}'s gap"), it.gap_ms as f64 / 1e3, truth.length());
            self.near(
                &format!("{whose}'s start"),
                seconds(it.times.start),
                seconds(truth.gap.start),
            );
            self.near(&format!("{whose}'s end"), seconds(it.times.end), seconds(truth.gap.end));
        }
    }

    /// The worst of these streams' status and alert.
    fn status(&mut self, whose: &str, minutes: &[Period], lacked: f64) {
        let time = |it: &Period| {
            it.miss_ratio() * (it.up + it.down + it.standby - it.starting).as_secs_f64()
        };
        let of_messages = |it: &Period| it.missed() as f64 * TICK.as_secs_f64();
        // A share of messages is of the time in which that stream had the drive.
        let said = minutes.iter().map(|it| match it.standby > SECOND && it.missed() > 0 {
            true => of_messages(it),
            false => time(it),
        });
        self.near(&format!("{whose}'s MISSED"), said.fold(0.0, f64::max), lacked);
        let alerts = minutes.iter().any(Period::breaks_the_promise);
        self.holds(&format!("{whose}'s alert is {alerts}"), alerts == (lacked > 0.0));
    }
}

fn lives(ends: &[&End]) -> Vec<Period> {
    ends.iter().flat_map(|it| &it.meters).map(|it| it.total).collect()
}

/// The good, the bad and the unavailable seconds of all the crane's hosts.
fn seconds(port: &Port) -> [f64; 3] {
    let [one, other] = port.hosts.each_ref().map(|it| it.crane.recorder.seconds());
    [one.good + other.good, one.bad + other.bad, one.unavailable + other.unavailable]
}

/// The share of its messages that the worse application has lacked, in each second that the crane's host has rated since then.
fn lacked_in_each_second(port: &Port, since: Time) -> Vec<f64> {
    let ends = port.hosts[port.controller()].seconds.iter().filter(|&&it| it > since);
    let lacked = |end: Time, record: &[Time]| {
        let had = record.partition_point(|&it| it <= end)
            - record.partition_point(|&it| it <= end - SECOND);
        1.0 - (TICK * had as u64).as_secs_f64()
    };
    ends.map(|&end| lacked(end, &port.records[0]).max(lacked(end, &port.records[1]))).collect()
}

/// Plays one fault and the calm around it.
fn judge(port: &mut Port, fault: Fault, length: TimeDelta) -> Vec<String> {
    let all = |port: &Port| {
        [lives(&port.desk.each_ref()), lives(&port.hosts.each_ref().map(|it| &it.crane))]
    };
    let (began, before, counted) = (port.now, all(port), seconds(port));
    port.hosts.iter_mut().for_each(|it| it.unserved = TimeDelta::ZERO);
    port.play(SECOND * 2, None);
    port.play(length, Some(fault));
    port.play(SECOND * 12, None);

    let [commands, picture] = port.records.each_ref().map(|it| Truth::of(it, began..port.now));
    let (lacked, mut judge) = (commands.lacked.max(picture.lacked), Judge::default());
    let after = all(port);
    for (index, whose) in ["the desk", "the hosts"].into_iter().enumerate() {
        let minutes = after[index].iter().zip(&before[index]).map(|(now, then)| now.since(then));
        judge.status(whose, &Vec::from_iter(minutes), lacked);
    }
    // Of commands alone, the crane has the incident.
    if fault != Fault::PlcDead {
        judge.incidents("the desk", port.desk.iter_mut(), &picture);
        judge.incidents("the host", port.hosts.iter_mut().map(|it| &mut it.crane), &picture);
    }
    port.desk
        .iter_mut()
        .chain(port.hosts.iter_mut().map(|it| &mut it.crane))
        .for_each(|it| it.incidents.clear());

    let [good, bad, unavailable] = [0, 1, 2].map(|it| seconds(port)[it] - counted[it]);
    if fault == Fault::HostStalls {
        // A crane's level is the sum of its hosts' good time, and one that stands still has none.
        let whole = (port.now - began).as_secs_f64();
        let is_near = (whole - good - TAKEN_OVER).abs() <= 1.0 + PART_SECONDS;
        judge.holds(&format!("{good:.1} s of {whole:.1} are good"), is_near);
        return judge.0;
    }
    let shares = lacked_in_each_second(port, began);
    let over = |share: f64| shares.iter().filter(|&&it| it > share).count() as f64;
    judge.near("the time unavailable", unavailable.round(), over(0.5));
    judge.near("the time not good", (bad + unavailable).round(), over(0.001));
    let unserved = port.hosts[port.controller()].unserved.as_secs_f64();
    judge.near("`desk_gets_nothing`", unserved, picture.length());
    judge.0
}

/// The time until a standby has the crane.
const TAKEN_OVER: f64 = 1.0;
/// Each host has a second that is not over at the start or at the end.
const PART_SECONDS: f64 = 1.0;

#[test]
fn under_random_faults_the_monitor_is_within_a_second_of_the_applications() {
    let mut wrong = Vec::new();
    for seed in 0..200 {
        let mut rng = Rng::with_seed(seed);
        let is_direct = rng.bool();
        let mut port = Port::new(is_direct);
        port.play(SECOND * 5 + TICK * rng.u64(..100), None);
        for _ in 0..6 {
            let fault = rng.choice(FAULTS).unwrap();
            let length = TICK * (120.0 * 25_f64.powf(rng.f64())) as u64;
            let found = judge(&mut port, fault, length);
            wrong.extend(found.iter().map(|it| {
                format!("seed {seed}, direct {is_direct}, {fault:?} for {length:?}: {it}")
            }));
            // The status remembers a minute.
            port.play(SECOND * 70, None);
        }
    }
    assert!(wrong.is_empty(), "{}\n{}", wrong.len(), wrong.join("\n"));
}

fn at(ms: u64) -> Time {
    Time::default() + TimeDelta::from_millis(100_000 + ms)
}

fn seat(crane: u16) -> Option<Seat<'static, u8>> {
    let (name, grant, connection) = ("crane", crane.into(), Some(0));
    Some(Seat { crane, name, grant, connection, is_served: true, is_owed: true })
}

fn video(fault: Option<Black>) -> Sight<'static> {
    Sight { name: "video", deadline: SECOND, is_open: true, fault, heard_at: None, is_idle: true }
}

#[test]
fn a_crane_does_not_inherit_the_misses_of_the_desks_last() {
    let (mut account, up) = (Account::new(), TimeDelta::from_millis(50));
    for (crane, times, lost) in [(1, 0..5_000, 5), (2, 5_000..8_000, 0)] {
        for now in times.step_by(50).map(at) {
            account.update(now, seat(crane), &mut [video(None)], drop);
            let step = Period { up, arrived: 5 - lost, lost, ..Period::default() };
            account.add(("video", hawser::Direction::Receive), &step);
        }
        assert_eq!(account.minutes()[0].period.miss_ratio(), if lost > 0 { 1.0 } else { 0.0 });
    }
}

#[test]
fn a_silent_camera_is_black_and_misses_nothing() {
    let mut account = Account::new();
    for now in (0..5_000).step_by(50).map(at) {
        account.update(now, seat(1), &mut [video(Some(Black::Silent))], drop);
    }
    assert!(account.word(at(5_000)).is_black && account.gap(0).is_none());
}

#[test]
fn a_host_believes_a_stranded_desk_from_its_first_note_to_its_last_although_every_second_is_lost() {
    let (mut account, mut hearing, mut notes) = (Account::new(), Hearing::default(), 0);
    for tenths in 0..300 {
        // A short gap, and then a long one.
        let (is_black, now) =
            ((3..6).contains(&tenths) || (10..200).contains(&tenths), at(100 * tenths));
        let seat = seat(1).map(|it| Seat { is_served: !is_black, ..it });
        let due = account.update(now, seat, &mut [video(is_black.then_some(Black::Down))], drop);
        if due == Some(super::Due::AllHosts) && tenths > 0 {
            notes += 1;
            if notes % 2 == 1 || !is_black {
                hearing.hear(now, (account.word(now), now));
            }
        }
        assert_eq!(hearing.unserved(now).eq([1]), (15..200).contains(&tenths), "{tenths}");
        if tenths == 20 {
            assert_eq!(hearing.unserved(at(8_500)).next(), None);
        }
    }
    assert_eq!(notes, 8);
}

#[test]
fn a_desk_that_is_heard_and_says_nothing_is_not_served() {
    let (mut account, mut hearing) = (Account::new(), Hearing::default());
    for (ms, now) in (0..9_000).step_by(50).map(|it| (it, at(it))) {
        let due = account.update(now, seat(1), &mut [video(None)], drop);
        if due.is_some() && (ms <= 3_000 && ms != 2_000) {
            hearing.hear(now, (account.word(now), now));
        }
        hearing.look(now, Some((1, false)), true);
        assert_eq!(
            (hearing.is_mute(), hearing.unserved(now).eq([1])),
            (ms >= 5_500, ms >= 5_500),
            "{ms}"
        );
    }
    assert!(hearing.gap(at(9_000)).is_some_and(|it| it.since <= at(4_000) && it.until.is_none()));
}

#[test]
fn what_a_desk_has_lacked_in_its_silence_counts_once_and_as_a_gap() {
    for is_direct in [false, true] {
        let mut hearing = Hearing::default();
        let word =
            |lacked| super::Word { crane: Some(1), lacked: [lacked; 2], ..Default::default() };
        for ms in (0..=3_000).step_by(50) {
            hearing.look(at(ms), Some((1, is_direct)), !(1_000..3_000).contains(&ms));
            if ms == 800 {
                hearing.hear(at(ms), (word(0), at(ms)));
            }
        }
        assert_eq!(hearing.hear(at(3_100), (word(2_100_000), at(3_100))), [TimeDelta::ZERO; 2]);
        let gap = hearing.gap(at(3_100)).unwrap();
        assert_eq!((gap.since, gap.until), (at(1_000), Some(at(3_000))));
        assert_eq!(hearing.hear(at(4_100), (word(3_500_000), at(4_100))), [SECOND; 2]);
    }
}
