//! The crane's end. It calls the listener on every path, chooses the bursts, and collects what both ends have seen.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use anyhow::{Result, ensure};

use crate::arrivals::Arrivals;
use crate::measure::{DOWN, Findings, Observations, UP};
use crate::probes::{PAIR_EVERY, Probes, STEADY_FROM, burst_lead, burst_start, poll_in_turn};
use crate::wire::{Burst, Datagram, Key, Message, Sender, VERSION, header_bytes};
use crate::{MILLI, Micros, SECOND, SILENCE};

const ORDER_EVERY: Micros = 50 * MILLI;
/// A burst is ordered so long before it begins.
const NOTICE: Micros = 400 * MILLI;
/// Every path must answer within this time.
const CALL_FOR: Micros = 5 * SECOND;
/// The probes go on for so long after the end, while the last ones that count arrive.
const LINGER: Micros = SECOND;
const FETCH_AGAIN: Micros = 700 * MILLI;
const MOST_FETCHES: usize = 400;
/// About the length of a video's datagrams.
const BURST_BYTES: u16 = 1_280;

/// What to survey.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Each path's name, and the listener's address on it.
    pub paths: Vec<(String, SocketAddr)>,
    /// How long it takes.
    pub seconds: u32,
    /// No burst is faster than this.
    pub ceiling_mbit: f64,
    /// The operator claims that each host's wall clock is within this of true time.
    pub clock_error_ms: Option<f64>,
}

/// The paths, at least one, on which the listener has not answered. The survey has not begun.
#[derive(Debug)]
pub(crate) struct Unanswered(pub Vec<(String, SocketAddr)>);

impl fmt::Display for Unanswered {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, at)| write!(f, "{name}: nothing answers at {at}; "))?;
        f.write_str(
            "check the link, the firewall, that `hawser survey listen` runs there, and that both ends have the same secret",
        )
    }
}

/// The prober, free of I/O. Times are in nanoseconds.
pub struct Prober {
    key: Key,
    plan: Plan,
    id: [u8; 4],
    /// When the calls began, and from `has_begun` on, when the probes did.
    origin: u64,
    has_begun: bool,
    until: Micros,
    paths: Vec<Path>,
    listener: Listener,
    next_order: Micros,
    next_burst: u16,
    fetches: Fetches,
    /// This host's wall clock minus the survey's time, in microseconds.
    wall: i64,
    seen: Observations,
}

#[derive(Default)]
struct Path {
    cookie: Option<u64>,
    heard_at: Micros,
    probes: Probes,
    arrivals: Arrivals,
    /// The listener's next or last one.
    burst: Option<Burst>,
}

/// What is known of the listener.
#[derive(Default)]
struct Listener {
    instance: u64,
    is_busy: bool,
    has_forgotten: bool,
    has_other_version: bool,
    pages: u32,
    /// The pages that it had when the survey was over.
    last_pages: Option<u32>,
}

#[derive(Default)]
struct Fetches {
    next_page: u32,
    next_at: Micros,
    /// All that reached the listener before this time has been fetched.
    whole_until: Micros,
    /// The pages that have been asked for: when to ask again, and how often that has been done.
    open: BTreeMap<u32, (Micros, usize)>,
}

impl Prober {
    /// `id` must be random.
    pub fn new(key: Key, plan: Plan, id: [u8; 4], now: u64) -> Self {
        Self {
            key,
            id,
            origin: now,
            has_begun: false,
            until: plan.seconds * SECOND,
            paths: plan.paths.iter().map(|_| Path::default()).collect(),
            listener: Listener::default(),
            next_order: 0,
            next_burst: 0,
            fetches: Fetches::default(),
            wall: 0,
            seen: Observations::new(plan.paths.len()),
            plan,
        }
    }

    /// Takes a datagram that arrived at `now`.
    pub fn handle(&mut self, now: u64, bytes: &[u8]) {
        let datagram = self.key.open(Sender::Listener, bytes).filter(|it| it.survey == self.id);
        let Some(Datagram { path: index, message, .. }) = datagram else { return };
        let now = self.time(now);
        let Some(path) = self.paths.get_mut(usize::from(index)) else { return };
        let seen = &mut self.seen.paths[usize::from(index)];
        path.heard_at = now;
        match message {
            Message::Challenge { version, .. } if version != VERSION => {
                self.listener.has_other_version = true
            }
            Message::Challenge { instance, .. }
                if self.has_begun && instance != self.listener.instance =>
            {
                self.listener.has_forgotten = true
            }
            Message::Challenge { cookie, instance, .. } => {
                if std::mem::replace(&mut self.listener.instance, instance) != instance {
                    self.paths.iter_mut().for_each(|it| it.cookie = None);
                }
                self.paths[usize::from(index)].cookie = Some(cookie);
                self.listener.is_busy = false;
            }
            Message::Busy => self.listener.is_busy = true,
            Message::Probe(probe) => match path.arrivals.take(index, now, probe) {
                Some(arrival) => seen[DOWN].samples.note(now, arrival),
                None => seen[DOWN].note(path.arrivals.mtu, path.arrivals.burst),
            },
            Message::Status(status) => {
                seen[UP].note(status.mtu, status.burst);
                self.seen
                    .wall_offsets
                    .insert(now / SECOND, (now, self.wall.wrapping_sub(status.wall)));
                self.listener.is_busy = false;
                self.listener.pages = self.listener.pages.max(status.pages);
                if status.now > self.until + LINGER {
                    self.listener.last_pages.get_or_insert(status.pages);
                }
            }
            Message::Page(page, arrivals) if self.fetches.open.remove(&page).is_some() => {
                if let Some(last) = arrivals.last().filter(|_| page < self.fetched()) {
                    self.fetches.whole_until = last.sent;
                }
                for arrival in arrivals {
                    if let Some(seen) = self.seen.paths.get_mut(usize::from(arrival.path)) {
                        seen[UP].samples.note(now, arrival);
                    }
                }
            }
            Message::Page(..) | Message::Order { .. } | Message::Fetch(_) => {}
        }
    }

    /// The datagrams to send, each with its path. `wall` is the wall clock at `now`. Call it every millisecond.
    pub fn poll(&mut self, now: u64, wall: i64) -> Result<Vec<(usize, Vec<u8>)>> {
        if !self.has_begun && self.paths.iter().all(|it| it.cookie.is_some()) {
            (self.has_begun, self.origin, self.next_order) = (true, now, 0);
        }
        let (now, mut outbox) = (self.time(now), Vec::new());
        self.wall = wall / 1_000 - i64::from(now);
        self.check(now)?;
        if now >= self.next_order {
            self.next_order = now + ORDER_EVERY;
            outbox.extend(self.orders(now, false));
        }
        if !self.has_begun {
            return Ok(outbox);
        }
        self.plan_bursts(now);
        let probes = self.paths.iter_mut().map(|it| &mut it.probes).enumerate();
        for (path, probe, bytes) in poll_in_turn(now, probes) {
            outbox.push(self.seal(path, Message::Probe(probe), bytes));
        }
        outbox.extend(self.fetch(now).map(|(path, page)| self.seal(path, Message::Fetch(page), 0)));
        Ok(outbox)
    }

    /// How many seconds of the survey have passed.
    pub fn seconds(&self, now: u64) -> u32 {
        if self.has_begun { self.time(now).min(self.until) / SECOND } else { 0 }
    }

    /// Ends the survey early. Returns false if that leaves too little to keep.
    pub fn cut_short(&mut self, now: u64) -> bool {
        self.until = self.seconds(now) * SECOND;
        self.until >= STEADY_FROM + SECOND
    }

    /// What has been fetched, if the survey ends now for this `failure`, and that is enough to keep. It is quick.
    pub fn salvage(&self, failure: &str) -> Option<Findings> {
        let until = self.until.min(self.fetches.whole_until.saturating_sub(LINGER));
        let findings = Findings { until, failure: Some(failure.into()), ..self.findings() };
        (until >= STEADY_FROM + SECOND).then_some(findings)
    }

    /// Whether all has been fetched.
    pub fn is_done(&self) -> bool {
        self.listener.last_pages.is_some_and(|pages| self.fetched() >= pages)
    }

    /// The datagrams that stop the listener's probes.
    pub fn farewells(&self) -> Vec<(usize, Vec<u8>)> {
        self.orders(0, true).collect()
    }

    /// What both ends have seen, once it is done.
    pub fn findings(&self) -> Findings {
        let (seen, plan) = (self.seen.clone(), self.plan.clone());
        Findings { seen, plan, until: self.until, failure: None }
    }

    fn check(&self, now: Micros) -> Result<()> {
        ensure!(
            !self.listener.has_other_version,
            "the listener is of another version; install this one there, and start it again"
        );
        ensure!(!self.listener.has_forgotten, "the listener has restarted or given up; try again");
        if now < CALL_FOR {
            return Ok(());
        }
        ensure!(!self.listener.is_busy, "the listener is serving another survey; try again later");
        let silent = self.paths.iter().zip(&self.plan.paths).filter(|it| it.0.cookie.is_none());
        let silent = Vec::from_iter(silent.map(|it| it.1.clone()));
        ensure!(silent.is_empty(), Unanswered(silent));
        let is_heard = self.paths.iter().any(|it| now.saturating_sub(it.heard_at) < SILENCE);
        ensure!(is_heard, "every path has been silent for a minute");
        let is_overdue = now.saturating_sub(self.until) > 5 * SILENCE;
        ensure!(!is_overdue, "the paths are too slow to fetch what the listener has seen");
        Ok(())
    }

    fn plan_bursts(&mut self, now: Micros) {
        let id = self.next_burst;
        if now + NOTICE < burst_start(id) {
            return;
        }
        self.next_burst += 1;
        let direction = usize::from(id % 2);
        for (path, seen) in self.paths.iter_mut().zip(&self.seen.paths) {
            let mbit = seen[direction].bursts.next_mbit().min(self.plan.ceiling_mbit) as f32;
            let burst = Burst { id, mbit, bytes: seen[direction].mtu.min(BURST_BYTES) };
            match direction {
                UP => path.probes.order(burst, burst_lead(id)),
                _ => path.burst = Some(burst),
            }
        }
    }

    /// The path and the page to ask for next. The widest path that works is tried first.
    fn fetch(&mut self, now: Micros) -> Option<(usize, u32)> {
        let Fetches { next_page, next_at, open, .. } = &mut self.fetches;
        if now < *next_at {
            return None;
        }
        *next_at = (now / PAIR_EVERY + 1) * PAIR_EVERY;
        if *next_page < self.listener.pages && open.len() < MOST_FETCHES {
            open.insert(*next_page, (now, 0));
            *next_page += 1;
        }
        let (&page, (due, tries)) = open.iter_mut().find(|(_, (due, _))| *due <= now)?;
        let mut ranked = Vec::from_iter(0..self.paths.len());
        ranked.sort_by_key(|&it| {
            let is_silent = now.saturating_sub(self.paths[it].heard_at) > ORDER_EVERY;
            (is_silent, -(self.seen.paths[it][DOWN].bursts.next_mbit() as i32))
        });
        let path = ranked[*tries / 2 % ranked.len()];
        (*due, *tries) = (now + FETCH_AGAIN, *tries + 1);
        Some((path, page))
    }

    fn fetched(&self) -> u32 {
        *self.fetches.open.keys().next().unwrap_or(&self.fetches.next_page)
    }

    fn orders(&self, now: Micros, is_over: bool) -> impl Iterator<Item = (usize, Vec<u8>)> {
        self.paths.iter().enumerate().map(move |(index, path)| {
            // The listener must not begin before every path has answered.
            let cookie = path.cookie.filter(|_| self.has_begun).unwrap_or(u64::MAX);
            let (fetched, burst) = (self.fetched(), path.burst);
            let lead = burst.map_or(0, |it| burst_lead(it.id));
            // It is padded, so that a challenge is no longer than what draws it.
            self.seal(index, Message::Order { cookie, now, fetched, burst, is_over, lead }, 96)
        })
    }

    fn seal(&self, path: usize, message: Message, bytes: u16) -> (usize, Vec<u8>) {
        let datagram = Datagram { survey: self.id, path: path as u8, message };
        let len = usize::from(bytes).saturating_sub(header_bytes(self.plan.paths[path].1));
        (path, self.key.seal(Sender::Prober, &datagram, len))
    }

    fn time(&self, now: u64) -> Micros {
        (now.saturating_sub(self.origin) / 1_000).min(Micros::MAX.into()) as Micros
    }
}
