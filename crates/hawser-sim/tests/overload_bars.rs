//! The bars of `hawser bench overload`.

use hawser_sim::overload::{Bar, Case, Node, Thread};
use hawser_testkit::seeds::on_seeds;

fn keeps_its_bars(node: Node) {
    let thread = Thread::measure(node, 1);
    assert!((17..31).contains(&thread.capacity), "{thread:?}");
    on_seeds([1], |run| {
        for bar in Vec::from_iter(Case::ALL.into_iter().flat_map(|it| thread.bars(it, run.seed))) {
            let Bar { case, figure, value, limit, is_least, is_aim } = bar;
            let name = format!("{case}: {figure}");
            match is_least {
                _ if is_aim && name.contains("100 ms: video lost") => {
                    run.at_most(&name, value, limit).known_bug("D1", 97.0);
                }
                _ if is_aim && name.contains("video, % of capacity") => {
                    run.share_of_each_run(&name, value / 100.0, limit / 100.0)
                        .known_bug("D13", 0.6)
                        .at_worst(0.52);
                }
                _ if is_aim => {}
                true => _ = run.share_of_each_run(&name, value / 100.0, limit / 100.0),
                false => _ = run.at_most(&name, value, limit),
            }
        }
    });
}

#[test]
fn a_sender_keeps_its_bars() {
    keeps_its_bars(Node::Sender);
}

#[test]
fn a_receiver_keeps_its_bars() {
    keeps_its_bars(Node::Receiver);
}

#[test]
fn a_relay_keeps_its_bars() {
    keeps_its_bars(Node::Relay);
}
