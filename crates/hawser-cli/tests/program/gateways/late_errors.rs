//! A host whose own ICMP errors come after the send has returned, as when it steers packets to other cores (RPS).

use hawser_testkit::eventually;

use super::{Ends, FRAMED, ONE_WAY, TWO_WAY, network};
use crate::namespace::{is_permitted, shell};

/// A burst waits in this queue.
const DELAY: &str = "tc qdisc add dev lo root tbf rate 10mbit burst 2k limit 1m";

#[test]
fn each_message_for_a_closed_port_of_this_host_is_a_numbered_loss() {
    const COUNT: u64 = 50;
    let Some(()) = network().filter(|()| is_permitted(shell(DELAY))) else { return };
    for address in ["127.0.0.1:502", "[::1]:502", "10.9.0.1:502"] {
        for kind in [ONE_WAY, FRAMED, TWO_WAY] {
            let ends = Ends::towards(kind, address, "1s");
            (0..COUNT).for_each(|number| ends.send(number, 100));
            eventually(&format!("all are lost at {address}, {kind:?}"), || {
                ends.late_and_lost()[1].iter().copied().eq(0..COUNT)
            });
        }
    }
}
