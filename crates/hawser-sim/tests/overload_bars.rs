//! The bars of `hawser bench overload`. Those that the manual calls aims are held too.

use std::sync::OnceLock;

use hawser_sim::overload::{Bar, Case, Node, Thread};
use hawser_testkit::seeds::on_seeds;

/// The bars that an open bug spoils.
const SPOILED: [(Node, Case, &str, &str); 3] = [
    (Node::Relay, Case::Overload(2), "video, % of capacity", "D13"),
    (Node::Relay, Case::Overload(4), "commands on time, %", "D13"),
    (Node::Relay, Case::Overload(4), "losses reported late", "D13"),
];

fn keeps_its_bars(node: Node, cases: &[Case]) {
    static THREADS: [OnceLock<Thread>; 3] = [const { OnceLock::new() }; 3];
    let thread = THREADS[node as usize].get_or_init(|| Thread::measure(node, 1));
    assert!(thread.capacity >= 17, "{thread:?}");
    on_seeds([1], |run| {
        for &case in cases {
            for Bar { figure, value, limit, is_least, is_aim, .. } in thread.bars(case, run.seed) {
                let name = format!("{case}: {figure}");
                let stated = match is_least {
                    true => run.share_of_each_run(&name, value / 100.0, limit / 100.0),
                    false => run.at_most(&name, value, limit),
                };
                let bug = SPOILED.iter().find(|it| (it.0, it.1, it.2) == (node, case, figure));
                if let Some(&(.., bug)) = bug.filter(|_| is_aim) {
                    stated.open_bug(bug);
                }
            }
        }
    });
}

#[test]
fn a_sender_keeps_its_bars() {
    keeps_its_bars(Node::Sender, &Case::ALL);
}

#[test]
fn a_receiver_keeps_its_bars() {
    keeps_its_bars(Node::Receiver, &Case::ALL);
}

#[test]
fn a_relay_keeps_its_bars() {
    let is_whole = |case: &Case| SPOILED.iter().all(|it| it.1 != *case);
    keeps_its_bars(Node::Relay, &Vec::from_iter(Case::ALL.into_iter().filter(is_whole)));
}

/// These are apart, since a doubt about an open bug plays further seeds.
#[test]
fn a_relay_gets_no_worse_where_it_misses_an_aim() {
    keeps_its_bars(Node::Relay, &[Case::Overload(2), Case::Overload(4)]);
}
