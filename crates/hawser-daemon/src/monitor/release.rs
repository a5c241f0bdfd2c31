//! A command and a process of different releases. A package restarts nothing, so they meet in each upgrade.
//!
//! They work together where each understands the other. Otherwise the command fails, and names both.

use std::io;

use axum::http::{HeaderMap, header};
use serde::Deserialize;

use super::status::{Service, Status};
use crate::diagnosis::Fault;

pub(super) const VERSION: &str = env!("CARGO_PKG_VERSION");
pub(super) const USER_AGENT: &str = concat!("hawser/", env!("CARGO_PKG_VERSION"));
/// Every release has this page, and [`Release`] in it.
pub(super) const PAGE: &str = "/status?peers=0";

#[derive(Deserialize)]
pub(super) struct Release {
    version: String,
}

impl Release {
    /// The error for a request that it and this command could not agree on, if its release explains that.
    pub fn mismatch(&self) -> Option<io::Error> {
        (self.version != VERSION).then(|| self.refusal())
    }

    pub fn refusal(&self) -> io::Error {
        io::Error::new(io::ErrorKind::Unsupported, names(&self.version, VERSION))
    }
}

fn names(process: &str, command: &str) -> String {
    // Any user's process can answer, and this goes to a terminal.
    let process = String::from_iter(process.chars().filter(char::is_ascii_graphic).take(20));
    format!(
        "it runs Hawser {process}, and this command is of another release ({command}); use the `hawser` of \
         its own release"
    )
}

/// Why a request cannot have this status, if it is from a command of 0.3. That fails at a fault that it does not know, with no
/// word of releases. It is the one client that gives a `GET` the type JSON, and neither says who it is nor what it accepts.
pub(super) fn refusal_of_0_3(request: &HeaderMap, status: &Status) -> Option<String> {
    let Service::Endpoint(endpoint) = &status.service else { return None };
    let is_command = request.get(header::CONTENT_TYPE).is_some_and(|it| it == "application/json")
        && ![header::USER_AGENT, header::ACCEPT].iter().any(|it| request.contains_key(it));
    let of_streams = endpoint.peers.iter().flat_map(|it| &it.streams).flat_map(|it| &it.troubles);
    let advised = endpoint.diagnoses.iter().map(|it| &it.fault);
    let mut faults = endpoint.troubles.keys().chain(advised).chain(of_streams);
    (is_command && faults.any(|it| Fault::SINCE_0_4.contains(it))).then(|| names(VERSION, "0.3"))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::monitor::EndpointStatus;

    #[test]
    fn only_a_command_of_0_3_is_refused_and_only_a_status_that_it_cannot_read() {
        let refusal = |more: Option<header::HeaderName>, fault| {
            let endpoint = EndpointStatus { troubles: [(fault, 1)].into(), ..Default::default() };
            let status = json!({
                "version": VERSION, "pid": 1, "metrics": "127.0.0.1:1", "uptime_s": 0, "endpoint": endpoint,
                "datagrams_received": 0, "datagrams_sent": 0, "datagrams_dropped": {},
            });
            let names = more.into_iter().chain([header::CONTENT_TYPE]);
            let headers = names.map(|it| (it, "application/json".parse().unwrap())).collect();
            refusal_of_0_3(&headers, &serde_json::from_value(status).unwrap())
        };
        assert!(refusal(None, Fault::DeskGetsNothing).unwrap().contains(VERSION));
        assert_eq!(refusal(None, Fault::Down), None);
        for more in [header::USER_AGENT, header::ACCEPT] {
            assert_eq!(refusal(Some(more), Fault::DeskGetsNothing), None);
        }
    }
}
