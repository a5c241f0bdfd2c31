//! The bars of `hawser bench overload`.

use hawser_sim::overload::{Bar, Case, Node, Thread};
use hawser_testkit::seeds::on_seeds;

fn keeps_its_bars(node: Node) {
    let thread = Thread::measure(node, 1);
    assert!((10..31).contains(&thread.capacity), "{thread:?}");
    on_seeds([1], |run| {
        for bar in Vec::from_iter(Case::ALL.into_iter().flat_map(|it| thread.bars(it, run.seed))) {
            let Bar { case, figure, value, limit, is_least, is_aim } = bar;
            let name = format!("{case}: {figure}");
            match is_least {
                _ if is_aim => {}
                // Senders that it takes back distrust the path, and their repairs overload it again.
                _ if node == Node::Relay && case == Case::Relief.to_string() => {
                    run.at_least(&name, value, limit).known_bug("D13", 50.0).on_at_most(8);
                }
                true => _ = run.at_least(&name, value, limit),
                // With one path, its senders take the delay for a fault of that path.
                _ if node == Node::Relay && name.contains("40 ms: more bytes") => {
                    run.at_most(&name, value, limit).known_bug("D1", 14.0).on_at_most(8);
                }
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
