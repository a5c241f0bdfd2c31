//! Tells a DNS name from an address that is written wrongly.
//!
//! The C library's resolver takes more than names: it reads `010.1.0.1` as 8.1.0.1, `10.1` as 10.0.0.1 and `0x7f.1`
//! as 127.0.0.1. So nothing that looks like an address may reach it.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};

/// The port of `text`, if that is an address or a DNS name, and a port. The error has the cause and the remedy.
pub fn port_of(text: &str) -> Result<u16, String> {
    let (host, port) = text.rsplit_once(':').unwrap_or_default();
    let Ok(port @ 1..) = port.parse::<u16>() else {
        let remedy = "write \"host:port\", with an IPv6 address in brackets";
        return Err(format!("`{text}` has no port from 1 to 65535; {remedy}"));
    };
    if text.parse::<SocketAddr>().is_ok() {
        return Ok(port);
    }
    let is_in_names = |it: &char| it.is_ascii_alphanumeric() || "-_.".contains(*it);
    let problem = if let Some(problem) = leading_zeros(host) {
        problem
    } else if let Some((scheme, _)) = host.split_once("://") {
        format!("this is a URL; remove `{scheme}://`")
    } else if host.contains(':') {
        "write an IPv6 address in brackets and then the port, such as \"[fd00::1]:7300\"".into()
    } else if let Some(odd) = host.chars().find(|it| !is_in_names(it)) {
        let odd = if odd.is_whitespace() { "a space".into() } else { format!("`{odd}`") };
        format!("no address or DNS name has {odd}; correct it")
    } else if ends_in_a_number(host) {
        "this is neither a DNS name nor an IPv4 address; write four numbers from 0 to 255".into()
    } else {
        return Ok(port);
    };
    Err(format!("`{text}`: {problem}"))
}

/// The addresses that `text` gives or names. It has a port. This blocks for as long as the DNS takes.
pub fn look_up(text: &str) -> io::Result<Vec<SocketAddr>> {
    let text = hawser_input::trim(text);
    port_of(text).map_err(|problem| io::Error::new(io::ErrorKind::InvalidInput, problem))?;
    text.to_socket_addrs().map(Vec::from_iter)
}

/// The complaint, if `text` holds an IPv4 address whose numbers have leading zeros.
pub(super) fn leading_zeros(text: &str) -> Option<String> {
    text.split(|it: char| !it.is_ascii_digit() && it != '.').find_map(|written| {
        let numbers = written.split('.').map(|it| it.parse().ok()).collect::<Option<Vec<u8>>>()?;
        let decimal = Ipv4Addr::from(<[u8; 4]>::try_from(numbers).ok()?).to_string();
        (decimal != written).then(|| {
            format!("leading zeros are ambiguous, since some programs read them as octal; write {decimal} if that is meant")
        })
    })
}

/// No top-level domain is a number (RFC 3696, section 2). An empty name counts as one.
fn ends_in_a_number(host: &str) -> bool {
    let last = host.trim_end_matches('.').rsplit('.').next().unwrap_or_default();
    match last.to_ascii_lowercase().strip_prefix("0x") {
        Some(digits) => digits.bytes().all(|it| it.is_ascii_hexdigit()),
        None => last.bytes().all(|it| it.is_ascii_digit()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_looks_like_an_address_never_reaches_the_resolver() {
        for (host, cause) in [
            ("010.101.000.010", "write 10.101.0.10 if"),
            ("127.0.0.01", "leading zeros"),
            ("[::ffff:127.0.0.01]", "leading zeros"),
            ("127.1", "four numbers"),
            ("127.0.256", "four numbers"),
            ("2130706433", "four numbers"),
            ("0x7F000001", "four numbers"),
            ("0x7f.0.0.1", "four numbers"),
            ("127.0.0.256", "four numbers"),
            ("127.0.0.1.", "four numbers"),
            ("", "four numbers"),
            ("127,0,0,1", "`,`"),
            ("127.0.0.1 x", "a space"),
            ("127.0.0.1/8", "`/`"),
            ("::1", "brackets"),
            ("udp://127.0.0.1", "remove `udp://`"),
        ] {
            let error = look_up(&format!("{host}:7300")).expect_err(host).to_string();
            assert!(error.contains(cause), "{error}");
        }
    }

    #[test]
    fn names_may_have_digits() {
        for host in ["10.0.0.1", "[fd00::1]", "5g", "relay-007", "010.example.", "_a.b", "0xford"] {
            assert_eq!(port_of(&format!("{host}:7300")), Ok(7300));
        }
    }
}
