//! The sorting and the rule, on records that are made by hand.

use super::*;
use crate::lab::cluster::probe::Probes;
use crate::lab::stalls::Stalls;
use crate::lab::{Cluster, Host, Plan};
use hawser_sim::checker::Listing;
use hawser_sim::time::MILLI;

const STREAMS: usize = 20;

/// Each stream has one message in each millisecond, so an index is also a time.
fn plan() -> Plan {
    let scenario = format!(
        r#"
        about = "A test."
        seed = 1
        seconds = 10
        deadline_ms = 60
        streams = [{{ count = {STREAMS}, traffic = "steady", pps = 1000, bytes = 100 }}]
        paths = [{{ name = "only", rate_mbit = 9, relays = 2, near = {{ delay_ms = 1 }}, far = {{ delay_ms = 1 }} }}]
        faults = [{{ do = "pause_relay", path = "only", at_s = 9 }}]
        "#
    );
    Plan { stall_ms: Some(5.0), ..Plan::new(scenario.parse().unwrap()) }
}

/// Stalls of so many milliseconds, each from a time.
fn stalls(list: &[(u64, u64)]) -> Stalls {
    let mut stalls = Stalls::default();
    list.iter().for_each(|&(from, ms)| stalls.note((from + ms) * MILLI, ms * MILLI, 0));
    stalls
}

/// The records of all streams, of which the first `hit` miss these messages.
fn streams(hit: usize, missed: Range<u64>) -> Vec<StreamRecord> {
    let record = |main| {
        let missed = missed.clone().filter(|_| main < hit).collect();
        let listing = Listing { missed, ..Listing::default() };
        StreamRecord { main, sent: 10_000, listing, ..StreamRecord::default() }
    };
    (0..STREAMS).map(record).collect()
}

fn on_one_machine(list: &[(u64, u64)], streams: Vec<StreamRecord>) -> StallVerdict {
    let record = Record { stalls: stalls(list), streams, ..Record::new(plan(), None) };
    StallVerdict::new(&[record]).unwrap()
}

#[test]
fn a_stall_strikes_from_a_deadline_before_it_until_its_length_after_it_whatever_was_missed() {
    for (missed, struck, clean) in [(0..0, 0, 0), (940..1_200, 260, 0), (939..1_201, 260, 2)] {
        let verdict = on_one_machine(&[(1_000, 100)], streams(1, missed));
        let sorted = verdict.streams["main"].sorted;
        assert_eq!(sorted.all, Tally { sent: 200_000, missed: struck + clean });
        assert_eq!(sorted.struck, Tally { sent: 5_200, missed: struck });
        assert_eq!(sorted.clean, Tally { sent: 194_800, missed: clean });
        assert_eq!(verdict.struck_misses.iter().map(|it| it.missed).sum::<u64>(), struck);
        assert_eq!(verdict.failures(0), [""; 0]);
    }
}

#[test]
fn each_part_of_the_rule_fails_a_run_just_beyond_its_limit() {
    let failures = |list, hit, missed| on_one_machine(list, streams(hit, missed)).failures(0);
    assert_eq!(failures(&[], STREAMS, 0..10), [""; 0]);
    assert_eq!(
        failures(&[], STREAMS, 0..11),
        ["main: of the clean messages, 0.1100% missed (220 of 200000)"]
    );
    assert_eq!(failures(&[], 1, 0..100), [""; 0]);
    assert_eq!(
        failures(&[], 1, 0..101),
        ["main: of stream 0's clean messages, 1.0100% missed (101 of 10000)"]
    );
    assert_eq!(failures(&[(9_060, 303)], 0, 0..0), [""; 0]);
    assert_eq!(failures(&[(9_060, 304)], 0, 0..0), ["only 33.2% are clean in the phase from 9 s"]);
    assert_eq!(on_one_machine(&[], streams(0, 0..0)).failures(1), ["1 breaches"]);
}

#[test]
fn only_the_wait_for_a_spare_is_left_out_and_what_was_never_sent_has_missed() {
    let mut streams = streams(1, 2_000..3_010);
    streams[0].listing.left_out = (2_000..3_000).collect();
    streams[1].sent -= 7;
    let sorted = on_one_machine(&[], streams).streams["main"].sorted;
    assert_eq!(sorted.left_out, Tally { sent: 1_000, missed: 1_000 });
    assert_eq!(sorted.clean, Tally { sent: 199_000, missed: 17 });
}

#[test]
fn on_many_machines_only_what_a_message_needed_strikes_it_and_on_its_senders_clock() {
    let host = |n: u16| Host { name: format!("h{n}"), address: ([127, 0, 0, 1], n).into() };
    let cluster = Cluster::new(0, [vec![host(0)], vec![host(1), host(2)], vec![host(3)]]);
    let mut records =
        [0, 1, 2, 3].map(|n| Record::new(plan(), cluster.clone().place(&host(n)).ok()));
    let [centre, used, unused, crane] = &mut records;
    crane.proxy_stats.relays_used = (0..STREAMS).map(|main| (main, [(0, 0)].into())).collect();
    for (record, ahead_ms) in [(&mut *used, 500), (&mut *unused, 0), (&mut *crane, -500)] {
        let probes = Probes { answered: 1, ahead: ahead_ms * MILLI as i64, ..Probes::default() };
        record.probes.insert(0, probes);
    }
    centre.stalls = stalls(&[(1_000, 20)]);
    used.proxy_stats.tunnels.from.insert(0, stalls(&[(600, 20)]));
    used.stalls = stalls(&[(700, 20)]);
    crane.proxy_stats.tunnels.from.insert(1, stalls(&[(1_800, 20)]));
    crane.stalls = stalls(&[(1_900, 20)]);
    // A relay that carried nothing, and the reports' way back.
    unused.stalls = stalls(&[(3_000, 20)]);
    crane.proxy_stats.tunnels.from.insert(2, stalls(&[(4_000, 20)]));
    centre.proxy_stats.tunnels.from.insert(1, stalls(&[(5_000, 20)]));
    crane.streams = streams(1, 940..1_440);

    let verdict = StallVerdict::new(&records).unwrap();
    assert_eq!(verdict.streams["main"].sorted.struck, Tally { sent: 10_000, missed: 500 });
    let misses = BTreeMap::from_iter(verdict.struck_misses.iter().map(|it| (&*it.at, it.missed)));
    assert_eq!(misses, ["h0", "h0 to h1", "h1", "h1 to h3", "h3"].map(|it| (it, 100)).into());
}
