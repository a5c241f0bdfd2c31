//! What an ICMP error at a gateway means to the operator.

use hawser_io::IcmpError;

use super::{Cause, Fault};

pub(crate) fn icmp_cause(error: IcmpError) -> Cause {
    let fault =
        if error == IcmpError::PortClosed { Fault::NoListener } else { Fault::GatewayUnreachable };
    let message = match error {
        IcmpError::PortClosed => {
            "nothing listens at its `gateway` or `forward_to`, no program is attached to its ring, or a two-way client has gone, so messages \
             are discarded. Start the application, or correct the address"
        }
        IcmpError::Prohibited => {
            "a firewall rejects its messages on the way to the application (ICMP: administratively \
             prohibited). Allow UDP to that port"
        }
        IcmpError::HostUnreachable => {
            "the application's host does not answer, or its firewall says so (ICMP: host unreachable). \
             Check that it is on, and its address"
        }
        IcmpError::NoRoute => {
            "a router has no route to the application (ICMP: network unreachable). Check the routes, \
             and its address"
        }
        IcmpError::TooBig => {
            "a link on the way to the application has dropped long messages (ICMP: packet too big). \
             Send shorter ones, or raise that link's MTU"
        }
        IcmpError::TimeExceeded => {
            "its messages go round in a loop on the way to the application (ICMP: time exceeded). \
             Check the routes"
        }
        IcmpError::NoCarrier => {
            "the interface to its group has no carrier, so no other host gets its messages. Check the cable \
             and the switch"
        }
        IcmpError::RefusedHere => {
            "this host refuses to send its messages: its firewall drops them, its conntrack table is full, or it \
             has no route. See `nft list ruleset`, `dmesg` and `ip route`"
        }
        IcmpError::Other => {
            "the application's host or a router cannot use its messages (ICMP: a protocol, header or \
             fragment error). `tcpdump icmp or icmp6` shows which"
        }
    };
    (fault, message)
}
