//! A prober and a listener in virtual time, with the far hops of a scenario between them.

use std::net::SocketAddr;

use hawser_sim::link::{Bottlenecks, Link, LinkId};
use hawser_sim::scenario::{Direction, Hop, Scenario};
use hawser_sim::time::{MILLI, Nanos, SECOND};
use hawser_survey::{Key, Listener, Plan, Prober, Recording};

use crate::line::{Line, Queue};

/// What the hosts do, and what the operator says.
#[derive(Clone, Copy, Default)]
pub struct Hosts {
    pub shared_line: Option<Line>,
    /// Of the listener's clock.
    pub drift_ppm: i64,
    pub wall_ahead_ms: i64,
    pub clock_error_ms: Option<f64>,
    /// The prober stands still for so long at 15 s, which is just after a burst.
    pub stall_ms: u64,
    pub listener_restarts_at_s: Option<u64>,
    /// The listener's clock gains 100 ms then, as if the prober's host had been suspended.
    pub clock_jumps_at_s: Option<u64>,
    /// A NAT gives the prober other ports at 11 s.
    pub ports_change: bool,
    /// Other traffic on the last path's way up.
    pub upload: Option<Upload>,
}

#[derive(Clone, Copy, Debug)]
pub enum Upload {
    /// It keeps so many datagrams on their way, as TCP does.
    Window(u64),
    /// It sends so many each millisecond, whatever is lost.
    Rate(u64),
}

/// The upload's port.
const UPLOADER: usize = 9;

pub fn key() -> Key {
    Key::new("the secret")
}

pub fn address(port: usize) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1], port as u16))
}

pub fn plan(site: &Scenario) -> Plan {
    let paths = site.paths.iter().map(|it| (it.name.clone(), address(7400))).collect();
    Plan { paths, seconds: site.seconds as u32, ceiling_mbit: 100.0, clock_error_ms: None }
}

/// Each of `paths` has the keys of one, which is named `p0`, `p1` and so on.
pub fn site(seed: u64, seconds: u32, paths: &[impl AsRef<str>]) -> Scenario {
    let table = |(place, keys): (usize, &_)| {
        format!(
            "{{ name = 'p{place}', relays = 0, near.delay_ms = 0, {} }}",
            AsRef::<str>::as_ref(keys)
        )
    };
    let paths = Vec::from_iter(paths.iter().enumerate().map(table)).join(", ");
    let text = format!(
        "about = ''\nseed = {seed}\nseconds = {seconds}\ndeadline_ms = 60\npaths = [{paths}]\n\
         streams = [{{ count = 1, traffic = 'steady', pps = 1, bytes = 100 }}]"
    );
    text.parse().unwrap()
}

pub fn survey(site: &Scenario, hosts: Hosts) -> anyhow::Result<Recording> {
    let mut shared = Bottlenecks::default();
    let mut links = Vec::from_iter((0..site.paths.len()).map(|path| {
        Direction::BOTH.map(|direction| {
            let mut link = Link::new(
                site,
                LinkId { stream: 0, path, hop: Hop::Far, direction },
                0,
                &mut shared,
            );
            link.start(0);
            link
        })
    }));
    let (mut line_up, mut line_down) = (Queue::default(), Queue::default());
    let plan = Plan { clock_error_ms: hosts.clock_error_ms, ..plan(site) };
    let (mut prober, mut listener) =
        (Prober::new(key(), plan, [1; 4], 0), Listener::new(key(), [2; 32]));
    let at_listener = |it: Nanos| {
        let jump = hosts.clock_jumps_at_s.filter(|at| it >= at * SECOND).map_or(0, |_| 100 * MILLI);
        (777 * SECOND + it + jump).strict_add_signed(it as i64 * hosts.drift_ppm / 1_000_000)
    };
    let (mut uploaded, mut arrived) = (0u64, 0);
    for now in (0..).step_by(MILLI as usize / 2) {
        if hosts.listener_restarts_at_s.is_some_and(|it| now == it * SECOND) {
            listener = Listener::new(key(), [3; 32]);
        }
        let source = |path| {
            address(path + if hosts.ports_change && now > 11 * SECOND { 2000 } else { 1000 })
        };
        for (path, [up, down]) in links.iter_mut().enumerate() {
            up.poll(now, |at, from, bytes| match from == address(UPLOADER) {
                true => arrived = u64::from_le_bytes(*bytes.first_chunk().unwrap()),
                false => listener.handle(at_listener(at), path, from, bytes),
            });
            down.poll(now, |at, to, bytes| {
                _ = (to == source(path)).then(|| prober.handle(at, bytes))
            });
        }
        let due = hosts.upload.map_or(0, |it| match it {
            Upload::Window(datagrams) => arrived + datagrams,
            Upload::Rate(datagrams) => now * datagrams / MILLI,
        });
        while uploaded < due {
            uploaded += 1;
            let bytes = uploaded.to_le_bytes().repeat(175);
            links.last_mut().unwrap()[0].offer(now, address(UPLOADER), &bytes);
        }
        let wall = now as i64 + hosts.wall_ahead_ms * MILLI as i64;
        let datagrams = listener.poll(at_listener(now), wall);
        for (path, to, bytes) in line_down.pass(hosts.shared_line, now, datagrams) {
            links[path][1].offer(now, to, &bytes);
        }
        if !(15 * SECOND..15 * SECOND + hosts.stall_ms * MILLI).contains(&now) {
            let datagrams = prober.poll(now, now as i64);
            if let Some(kept) =
                datagrams.as_ref().err().and_then(|it| prober.salvage(&it.to_string()))
            {
                return kept.measure();
            }
            let sent = datagrams?.into_iter().map(|(path, bytes)| (path, source(path), bytes));
            for (path, from, bytes) in line_up.pass(hosts.shared_line, now, sent.collect()) {
                links[path][0].offer(now, from, &bytes);
            }
        }
        if prober.is_done() {
            break;
        }
    }
    prober.findings().measure()
}
