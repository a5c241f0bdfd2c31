//! The centre's end. It serves one survey at a time, and answers nothing that lacks the key's tag.

use std::collections::VecDeque;
use std::net::SocketAddr;

use crate::arrivals::Arrivals;
use crate::probes::{Probes, poll_in_turn};
use crate::wire::{Arrival, Datagram, Key, Message, PAGE, Sender, Status, VERSION, header_bytes};
use crate::{MILLI, MOST_PATHS, Micros, SECOND, SILENCE};

const STATUS_EVERY: Micros = 50 * MILLI;
/// Another survey may replace one that has been silent for this long.
const YIELDS_AFTER: Micros = 3 * SECOND;
/// A survey ends if so many arrivals have not been fetched. They take 16 MB.
const MOST_UNFETCHED: usize = 1 << 20;

/// The listener, free of I/O. Times are in nanoseconds. A `Local` names the socket and address that a datagram came to.
pub struct Listener<Local> {
    key: Key,
    /// Each survey's cookies come from a new one, so that a replay cannot start the probes again.
    secret: [u8; 32],
    survey: Option<Survey<Local>>,
    outbox: Vec<(Local, SocketAddr, Vec<u8>)>,
}

struct Survey<Local> {
    id: [u8; 4],
    /// The time of its start. That may be before the host's.
    origin: i64,
    /// When its latest order came, and the prober's time in that. Any other may be a replay.
    heard_at: Micros,
    latest_order: Micros,
    next_status: Micros,
    paths: [Option<Path<Local>>; MOST_PATHS],
    /// The arrivals from this page on.
    first_page: u32,
    unfetched: VecDeque<Arrival>,
}

struct Path<Local> {
    route: (Local, SocketAddr),
    probes: Probes,
    arrivals: Arrivals,
}

impl<Local: Copy + PartialEq> Listener<Local> {
    /// `random` must be new each time.
    pub fn new(key: Key, random: [u8; 32]) -> Self {
        Self { key, secret: random, survey: None, outbox: Vec::new() }
    }

    /// One address of the prober whose survey is running.
    pub fn prober(&self) -> Option<SocketAddr> {
        self.survey.as_ref()?.paths.iter().flatten().map(|it| it.route.1).next()
    }

    /// Takes a datagram that arrived at `now`.
    pub fn handle(&mut self, now: u64, local: Local, from: SocketAddr, bytes: &[u8]) {
        let Some(datagram) = self.key.open(Sender::Prober, bytes) else { return };
        let Datagram { survey, path, .. } = datagram;
        if let Some(message) = self.answer(now, (local, from), datagram) {
            let bytes = self.key.seal(Sender::Listener, &Datagram { survey, path, message }, 0);
            self.outbox.push((local, from, bytes));
        }
    }

    fn answer(&mut self, now: u64, route: (Local, SocketAddr), it: Datagram) -> Option<Message> {
        let Message::Order { cookie, now: theirs, fetched, burst, is_over, lead } = it.message
        else {
            return self.survey.as_mut().filter(|own| own.id == it.survey)?.take(now, route, it);
        };
        let other = self.survey.as_ref().filter(|own| own.id != it.survey);
        if other.is_some_and(|it| it.time(now).saturating_sub(it.heard_at) < YIELDS_AFTER) {
            return Some(Message::Busy);
        }
        // The silent survey ends only for an order that is no replay.
        let secret = if other.is_some() { next_secret(&self.secret) } else { self.secret };
        let wanted = derive(&secret, &format!("{:?} {} {}", it.survey, it.path, route.1));
        if cookie != wanted {
            let instance = derive(&secret, "");
            return Some(Message::Challenge { cookie: wanted, instance, version: VERSION });
        }
        if other.is_some() {
            self.forget();
        }
        if is_over {
            self.forget();
            return None;
        }
        let survey = self.survey.get_or_insert_with(|| Survey {
            id: it.survey,
            origin: now as i64 - i64::from(theirs) * 1_000,
            heard_at: theirs,
            latest_order: theirs,
            next_status: 0,
            paths: Default::default(),
            first_page: 0,
            unfetched: VecDeque::new(),
        });
        if theirs > survey.latest_order {
            (survey.heard_at, survey.latest_order) = (survey.time(now), theirs);
        }
        let freed = fetched.min(survey.pages()).saturating_sub(survey.first_page);
        survey.unfetched.drain(..freed as usize * PAGE);
        survey.first_page += freed;
        let fresh = || Path { route, probes: Probes::default(), arrivals: Arrivals::default() };
        let path = survey.paths.get_mut(usize::from(it.path))?.get_or_insert_with(fresh);
        path.route = route;
        path.probes.order(burst?, lead);
        None
    }

    /// The datagrams to send. `wall` is the wall clock at `now`. During a survey, call it every millisecond.
    pub fn poll(&mut self, now: u64, wall: i64) -> Vec<(Local, SocketAddr, Vec<u8>)> {
        if self.survey.as_ref().is_some_and(|it| it.is_abandoned(now)) {
            self.forget();
        }
        let mut outbox = std::mem::take(&mut self.outbox);
        let Some(survey) = &mut self.survey else { return outbox };
        let (now, pages) = (survey.time(now), survey.pages());
        let paths = survey.paths.iter_mut().enumerate();
        let probes = paths.filter_map(|(index, it)| Some((index, &mut it.as_mut()?.probes)));
        let due = poll_in_turn(now, probes);
        let mut send = |index: usize, message, bytes: u16| {
            let Some(Path { route: (local, to), .. }) = survey.paths[index] else { return };
            let datagram = Datagram { survey: survey.id, path: index as u8, message };
            let len = usize::from(bytes).saturating_sub(header_bytes(to));
            outbox.push((local, to, self.key.seal(Sender::Listener, &datagram, len)));
        };
        due.into_iter().for_each(|(index, it, bytes)| send(index, Message::Probe(it), bytes));
        if now >= survey.next_status {
            survey.next_status = now + STATUS_EVERY;
            let wall = wall / 1_000 - i64::from(now);
            for (index, path) in survey.paths.iter().enumerate() {
                if let Some(Path { arrivals: Arrivals { mtu, burst, .. }, .. }) = *path {
                    send(index, Message::Status(Status { now, wall, pages, mtu, burst }), 0);
                }
            }
        }
        outbox
    }

    fn forget(&mut self) {
        (self.survey, self.secret) = (None, next_secret(&self.secret));
    }
}

fn derive(secret: &[u8; 32], text: &str) -> u64 {
    let hash = blake3::keyed_hash(secret, text.as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

fn next_secret(secret: &[u8; 32]) -> [u8; 32] {
    blake3::hash(secret).into()
}

impl<Local: PartialEq> Survey<Local> {
    fn take(&mut self, now: u64, route: (Local, SocketAddr), it: Datagram) -> Option<Message> {
        let (now, pages) = (self.time(now), self.first_page..self.pages());
        let path = self.paths.get_mut(usize::from(it.path))?.as_mut();
        let path = path.filter(|own| own.route == route)?;
        match it.message {
            Message::Probe(probe) => {
                self.unfetched.extend(path.arrivals.take(it.path, now, probe));
                None
            }
            Message::Fetch(page) if pages.contains(&page) => {
                let first = (page - pages.start) as usize * PAGE;
                Some(Message::Page(
                    page,
                    self.unfetched.range(first..first + PAGE).copied().collect(),
                ))
            }
            _ => None,
        }
    }

    fn time(&self, now: u64) -> Micros {
        ((now as i64 - self.origin) / 1_000).clamp(0, Micros::MAX.into()) as Micros
    }

    fn pages(&self) -> u32 {
        self.first_page + (self.unfetched.len() / PAGE) as u32
    }

    fn is_abandoned(&self, now: u64) -> bool {
        let now = self.time(now);
        now.saturating_sub(self.heard_at) > SILENCE
            || now > Micros::MAX - SECOND
            || self.unfetched.len() > MOST_UNFETCHED
    }
}
