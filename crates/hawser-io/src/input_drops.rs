//! Counts the packets that have entered this host's IP layer, and have reached no protocol.
//!
//! A firewall's drop has no counter that a process without privileges may read. But it leaves a gap between the
//! kernel's counts of the packets received and of those delivered. See RFC 4293.

use std::fs;

/// That count for one family, in the calling thread's network namespace. Only its changes mean anything. It is too
/// high by the packets that other cores are handling just now. A reading takes some tens of microseconds.
pub fn input_drops(is_ipv6: bool) -> Option<i64> {
    let read = |name| fs::read_to_string(format!("/proc/thread-self/net/{name}")).ok();
    let in_ip = if is_ipv6 {
        let text = read("snmp6")?;
        gap(text.lines().filter_map(|it| it.strip_prefix("Ip6")?.split_once(char::is_whitespace)))
    } else {
        let text = read("snmp")?;
        let mut rows = text.lines().map(str::split_whitespace);
        gap(rows.next()?.zip(rows.next()?))
    };
    // The second column has what each core's backlog had no room for, in all namespaces.
    let overflows = |line: &str| i64::from_str_radix(line.split(' ').nth(1)?, 16).ok();
    let backlogs = read("softnet_stat").unwrap_or_default();
    Some(in_ip + backlogs.lines().filter_map(overflows).sum::<i64>())
}

fn gap<'a>(counters: impl Iterator<Item = (&'a str, &'a str)>) -> i64 {
    let sign = |name| match name {
        "InReceives" | "ReasmOKs" => 1,
        "InDelivers" | "ForwDatagrams" | "OutForwDatagrams" | "ReasmReqds" => -1,
        _ => 0,
    };
    counters.map(|(name, value)| sign(name) * value.trim().parse().unwrap_or(0)).sum()
}
