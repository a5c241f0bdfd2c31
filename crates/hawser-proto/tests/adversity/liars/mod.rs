//! A relay that lies never causes wrong data, and after a second is no worse than a cut.

mod against_a_cut;
mod lies;

use hawser_proto::{Alarm, Recode};

use crate::harbour::*;

fn with_liar(plan: Plan, station: usize) -> Harbour {
    let mut harbour = plan.build();
    harbour.stations[station].liar = Some(Liar::new(&harbour.stations[station].config.secrets[0]));
    harbour.open()
}

fn turn(harbour: &mut Harbour, station: usize, lie: Lie) {
    harbour.stations[station].liar.as_mut().unwrap().lie = lie;
}

/// Every path loses 10% in fades of 20 ms, the fibre too. At the promised losses a cut costs so
/// little that a liar could do several times worse and not be seen.
fn storm(seed: u64) -> Plan {
    let mut plan = Plan::kestrel(seed);
    plan.paths.iter_mut().for_each(|path| (path.far.loss, path.far.fade) = (0.1, Some(20 * MS)));
    plan
}

/// A liar's first lie cannot be foreseen. Here it comes at the worst moment: the only path has just
/// lost a run of sources, and the repairs are few.
#[test]
fn a_false_mix_costs_not_one_message_that_the_senders_own_repairs_could_save() {
    let missed = |run: usize, falsify: bool| {
        let mut plan = Plan { recode: Recode::Off, ..Plan::one_clean_path(run as u64) };
        (plan.paths[FIBRE].far.loss, plan.paths[FIBRE].far.fade) = (0.03, Some(MS / 2));
        let mut harbour = with_liar(plan, FIBRE);
        harbour.run(2 * SECOND);
        let since = harbour.now;
        turn(&mut harbour, FIBRE, lies::withhold_once(run, falsify));
        harbour.run(100 * MS);
        harbour.settle();
        (harbour.missed(since..since + 40 * MS).0, harbour.ends[CRANE].alarms().len())
    };
    let mut caught = 0;
    for run in (10..60).step_by(3) {
        let ((without, _), (with, alarms)) = (missed(run, false), missed(run, true));
        assert!(with <= without, "after {run} sources, {with} missed and not {without}");
        caught += alarms;
    }
    assert!(caught > 0);
}

#[test]
fn false_mixes_cost_nothing_on_clean_paths() {
    for name in ["false mixes, 5 a second", "a source withheld, and a false one to solve it"] {
        let mut harbour = with_liar(Plan::kestrel(1).losing(0.0), FIBRE);
        turn(&mut harbour, FIBRE, lies::named(name));
        harbour.run(10 * SECOND);
        harbour.expect_no_miss(0);
    }
}

#[test]
fn a_false_mix_is_traced_to_its_relay_within_a_second_and_nobody_else_stays_shut_out() {
    for name in ["false mixes", "false mixes, 5 a second", "false mixes that name the future"] {
        for seed in 0..5 {
            let mut harbour = with_liar(storm(seed), FIBRE);
            turn(&mut harbour, FIBRE, lies::named(name));
            harbour.run(SECOND);
            for _ in 0..100 {
                let Process::Receiver(receiver) = &harbour.ends[CRANE].process else { panic!() };
                let shut_out: Vec<_> =
                    receiver.stats().paths.iter().map(|it| (it.shut_out, it.shut_outs)).collect();
                assert_eq!(shut_out, [(true, 1), (false, 0), (false, 0)], "{name}, seed {seed}");
                harbour.run(100 * MS);
            }
            assert_eq!(harbour.ends[CRANE].alarms(), [Alarm::RelayShutOut { path: FIBRE }]);
        }
    }
}

#[test]
fn a_stream_leaves_a_liar_for_an_honest_relay_of_the_same_pool() {
    for name in ["all data dropped", "wrong payloads", "data 55 ms late", "false mixes"] {
        for path in [FIBRE, FIVE_G] {
            let plan = || storm(2).via(path, Via::Relays(2));
            let idle = |it: &Station| it.path != path || it.carried.is_empty();
            let liar = plan().open().stations.iter().position(|it| !idle(it)).unwrap();
            let mut harbour = with_liar(plan(), liar);
            turn(&mut harbour, liar, lies::named(name));
            harbour.run(SECOND);
            let heard = harbour.overhear(20 * SECOND);
            let to_liar = |it: &&Datagram| it.to == harbour.stations[liar].address;
            let trusted =
                heard.iter().filter(to_liar).filter(|it| it.kind() >= kind::SOURCE).count();
            assert_eq!(trusted, 0, "{name} on path {path}");
            assert!(
                !harbour.stations[2 * path + 1 - liar]
                    .streams_since(harbour.now - SECOND)
                    .is_empty()
            );
        }
    }
}

#[test]
fn a_liar_that_replays_old_hellos_cannot_hold_up_a_restart_or_fill_the_other_paths() {
    for restarted in [CONSOLE, CRANE] {
        let mut harbour = with_liar(Plan::kestrel(3).losing(0.0), FIBRE);
        let (mut hellos, mut turns) = (Vec::new(), 0);
        // Each datagram that it is given is an occasion to send twenty old hellos instead.
        let hoard_and_replay = move |truth: Saying| {
            if truth.kind == kind::HELLO && !hellos.contains(&truth.body) {
                hellos.push(truth.body.clone());
            }
            if hellos.len() < 3 || !truth.to_receiver {
                return vec![truth];
            }
            let replay = |index| {
                turns += 1;
                let body = hellos[turns % 2].clone();
                Saying { at: truth.at + index * MS, kind: kind::HELLO, body, ..truth.clone() }
            };
            (0..20).map(replay).collect()
        };
        turn(&mut harbour, FIBRE, Box::new(hoard_and_replay));
        for _ in 0..3 {
            harbour.start(CONSOLE);
            harbour.run(SECOND);
        }
        let honest_port = harbour.ends[CRANE].ports[FIVE_G].address;
        let answers = harbour.overhear(SECOND).iter().filter(|it| it.from == honest_port).count();
        assert!(answers < 400, "{answers} datagrams a second went back on an honest path");
        harbour.start(restarted);
        let since = harbour.now + 500 * MS;
        harbour.run(2 * SECOND);
        harbour.expect_no_miss(since);
    }
}
