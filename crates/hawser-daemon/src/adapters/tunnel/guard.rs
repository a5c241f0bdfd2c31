//! Keeps from a crane what was written while its console had no control.
//!
//! The tunnel drops such packets. But a host's kernel keeps what TCP has not had acknowledged, and sends it again after
//! the next take. No segment shows when its bytes were written. So a TCP connection may carry data to the crane only in
//! the *period* of control in which it was opened, and is reset at its first try after that. One that is not known is
//! reset too, so the known ones are kept in a [`Memory`] for the next process.
//!
//! Both ends apply this to the packets that go towards the crane. The crane knows of every change, also while a console
//! is cut off. The console can tell the application at once. See `journal/decisions/writes-without-control.md`.

use std::collections::HashMap;
use std::net::SocketAddr;

use hawser_io::Layer;
use hawser_proto::{Console, Time, TimeDelta};

use super::memory::{Generations, Memory};
use super::neighbours::Neighbours;
use super::segment::{Segment, slice};

/// The most connections and neighbours that are remembered for one peer. A connection that is forgotten is reset.
const MOST: usize = 16_384;
/// A connection may repeat its SYN, or after its FIN its last data, for this long.
const LINGER: TimeDelta = TimeDelta::from_secs(120);

/// So that the memory of a few connections is not written anew for each.
const SPARE_LINES: usize = 64;

/// Guards one peer.
pub(super) struct Guard {
    layer: Layer,
    /// Which console this end is. There is none at the crane.
    own: Option<Console>,
    /// What this end was last told.
    controller: Option<Option<Console>>,
    /// Counts the changes of control.
    period: u64,
    /// This console has given the command to release in this period. The crane may never hear of it.
    has_released: bool,
    contact: Contact,
    /// Packets that the host has sent before this time may have been written without control.
    changed_at: Time,
    connections: HashMap<[SocketAddr; 2], Connection>,
    /// Those of them that may carry data.
    memory: Memory,
    /// The table is thinned out when it has so many.
    thin_at: usize,
    /// Only a console on an Ethernet tunnel has them.
    neighbours: Option<Neighbours>,
}

/// Whether this process has reached the other end.
#[derive(PartialEq)]
enum Contact {
    NotYet,
    Made,
    /// Since its last epoch, another process has been in its place.
    Displaced,
}

struct Connection {
    /// Its first sequence number, by which a repeated SYN is known.
    first: u32,
    period: u64,
    used_at: Time,
    stage: Stage,
}

/// By what has gone towards the crane. A connection that the crane's side has refused stays at the first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Opening,
    Open,
    Closing,
}

pub(super) enum Verdict<'a> {
    Pass,
    Drop,
    Reset(Segment<'a>),
}

impl Guard {
    /// `own` is this end's console, unless it is the crane, and `generation` is this end's.
    pub fn new(layer: Layer, own: Option<Console>, generation: u32, mut memory: Memory) -> Self {
        let now = hawser::now();
        let connections =
            memory.read().lines().filter_map(|it| Connection::parse(it, now)).collect();
        let controllers = if own.is_some() { generation } else { memory.generations.controllers };
        let mut guard = Self {
            layer,
            own,
            controller: None,
            period: 0,
            has_released: false,
            contact: Contact::NotYet,
            changed_at: Time::default(),
            connections,
            memory,
            thin_at: 0,
            neighbours: (own.is_some() && layer == Layer::Ethernet).then(Neighbours::default),
        };
        guard.set_generations(now, Generations { own: generation, controllers });
        guard
    }

    pub fn is_at_crane(&self) -> bool {
        self.own.is_none()
    }

    pub fn has_control(&self) -> bool {
        let is_named = self.controller.is_none_or(|it| it == self.own);
        self.is_at_crane() || (is_named && self.contact != Contact::Displaced)
    }

    /// Each stream passes the same change on.
    pub fn set_controller(&mut self, now: Time, controller: Option<Console>) {
        let before = self.controller.replace(controller).or(self.own.map(Some));
        if before != Some(controller) {
            self.begin_period(now);
        }
    }

    /// Takes note of a new epoch. A crane also gives the generation of its controller.
    pub fn note_epoch(&mut self, now: Time, controllers: Option<u32>) {
        if let Some(controllers) = controllers {
            self.set_generations(now, Generations { controllers, ..self.memory.generations });
        }
        match std::mem::replace(&mut self.contact, Contact::Made) {
            // The memory speaks only for TCP. Any other packet may be from before a hand-over to this host.
            Contact::NotYet if self.memory.generations.own > 0 => self.distrust_before(now),
            // A host's queue may be from before a change that only the last process has seen.
            Contact::NotYet => self.neighbours.iter_mut().for_each(|it| it.note_change(now)),
            Contact::Displaced => self.begin_period(now),
            Contact::Made => {}
        }
    }

    /// Another process with this console's key has the crane.
    pub fn note_rival(&mut self, now: Time) {
        self.contact = Contact::Displaced;
        self.begin_period(now);
    }

    /// Another generation is another host under the same console's name, so no new controller is named for it.
    fn set_generations(&mut self, now: Time, generations: Generations) {
        if std::mem::replace(&mut self.memory.generations, generations) != generations {
            self.begin_period(now);
        }
    }

    fn begin_period(&mut self, now: Time) {
        (self.period, self.has_released) = (self.period + 1, false);
        self.memory.clear();
        self.distrust_before(now);
    }

    fn distrust_before(&mut self, now: Time) {
        self.changed_at = now;
        self.neighbours.iter_mut().for_each(|it| it.note_change(now));
    }

    /// The change of control is told only with the crane's answer, and this process may end before that.
    pub fn note_release(&mut self) {
        self.has_released = true;
        self.memory.clear();
    }

    /// Judges a packet that goes towards the crane. The host has sent it after `sent_at`.
    pub fn judge<'a>(&mut self, sent_at: Time, packet: &'a [u8], keeps_tcp: bool) -> Verdict<'a> {
        let net = slice(self.layer, packet);
        let segment = net.as_ref().and_then(|net| Segment::parse(net, packet));
        let has_waited = match segment {
            Some(it) if !self.admits(sent_at, &it) && !keeps_tcp => return Verdict::Reset(it),
            Some(_) => false,
            None => (self.neighbours.as_mut().zip(net))
                .is_some_and(|(it, net)| it.may_have_waited(sent_at, &net, packet)),
        };
        let is_stale = !self.is_at_crane() && (sent_at < self.changed_at || has_waited);
        if is_stale { Verdict::Drop } else { Verdict::Pass }
    }

    /// Takes note of a packet from the crane.
    pub fn note_answer(&mut self, packet: &[u8]) {
        self.neighbours.iter_mut().for_each(|it| it.note_answer(hawser::now(), packet));
    }

    fn admits(&mut self, sent_at: Time, Segment { ends, header, len, .. }: &Segment<'_>) -> bool {
        if header.rst() {
            self.connections.remove(ends);
            return true;
        }
        let first = header.sequence_number();
        let stage = match (header.syn(), header.fin()) {
            (true, _) => Stage::Opening,
            (_, false) => Stage::Open,
            (_, true) => Stage::Closing,
        };
        let is_new = header.syn() && self.connections.get(ends).is_none_or(|it| it.first != first);
        if is_new {
            self.thin_out(sent_at);
            let connection = Connection { first, period: self.period, used_at: sent_at, stage };
            self.connections.insert(*ends, connection);
        }
        let (has_control, has_no_data) = (self.has_control(), *len == 0 && !header.syn());
        let Some(connection) = self.connections.get_mut(ends) else { return has_no_data };
        let has_changed = is_new || stage > connection.stage;
        (connection.used_at, connection.stage) = (sent_at, connection.stage.max(stage));
        let may_write = has_control && connection.period == self.period;
        if may_write && has_changed && !self.has_released {
            self.remember(ends);
        }
        may_write || has_no_data
    }

    /// A later line replaces an earlier one. The file is written anew when most of its lines are of no use.
    fn remember(&mut self, ends: &[SocketAddr; 2]) {
        if self.memory.lines < SPARE_LINES + 4 * self.connections.len() {
            return self.memory.append([self.connections[ends].line(ends)]);
        }
        let present = self.connections.iter().filter(|(_, it)| it.period == self.period);
        self.memory.clear();
        self.memory.append(present.map(|(ends, it)| it.line(ends)));
    }

    fn thin_out(&mut self, now: Time) {
        if self.connections.len() < self.thin_at {
            return;
        }
        let is_over = |it: &Connection| it.stage != Stage::Open || it.period != self.period;
        self.connections.retain(|_, it| !is_over(it) || now - it.used_at < LINGER);
        if self.connections.len() > MOST / 2 {
            let worth = |it: &Connection| (!is_over(it), it.used_at);
            let mut all = Vec::from_iter(self.connections.values().map(worth));
            let surplus = all.len() - MOST / 2;
            let least = *all.select_nth_unstable(surplus - 1).1;
            self.connections.retain(|_, it| worth(it) > least);
        }
        self.thin_at = 2 * self.connections.len();
    }
}

impl Connection {
    fn line(&self, [source, destination]: &[SocketAddr; 2]) -> String {
        format!("{source} {destination} {} {}\n", self.first, self.stage as u8)
    }

    /// It is of a new guard's first period.
    fn parse(line: &str, now: Time) -> Option<([SocketAddr; 2], Self)> {
        let [source, destination, first, stage] = Vec::from_iter(line.split(' '))[..] else {
            return None;
        };
        let stage =
            *[Stage::Opening, Stage::Open, Stage::Closing].get(stage.parse::<usize>().ok()?)?;
        let connection = Self { first: first.parse().ok()?, period: 0, used_at: now, stage };
        Some(([source.parse().ok()?, destination.parse().ok()?], connection))
    }
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;

    use super::*;

    const NORTH: Option<Console> = Console::new(0);
    const SOUTH: Option<Console> = Console::new(1);

    /// Whether a SYN, or else a segment with this data, passes.
    fn passes(guard: &mut Guard, port: u16, seq: u32, data: Option<&[u8]>) -> bool {
        let (mut packet, ip) = (Vec::new(), PacketBuilder::ipv6([1; 16], [2; 16], 64));
        let tcp = ip.tcp(port, 502, seq, 1_000);
        let tcp = if data.is_some() { tcp.ack(1) } else { tcp.syn() };
        tcp.write(&mut packet, data.unwrap_or_default()).unwrap();
        // A link may add padding, which is no data.
        packet.extend([0; 6]);
        matches!(guard.judge(hawser::now(), &packet, false), Verdict::Pass)
    }

    #[test]
    fn a_connection_carries_data_only_in_the_period_of_its_first_syn() {
        for own in [None, NORTH] {
            let mut guard = Guard::new(Layer::Ip, own, 0, Memory::default());
            assert!(!passes(&mut guard, 9, 1, Some(b"its SYN was not seen")));
            guard.set_controller(Time::default(), NORTH);
            assert!(passes(&mut guard, 1, 100, None));
            guard.set_controller(Time::default(), NORTH);
            assert!(passes(&mut guard, 1, 101, Some(b"hoist")));

            [SOUTH, NORTH].into_iter().for_each(|it| guard.set_controller(Time::default(), it));
            assert!(
                !passes(&mut guard, 1, 106, Some(b"hoist"))
                    && !passes(&mut guard, 9, 1, Some(b"hoist"))
            );
            assert!(!passes(&mut guard, 1, 100, None), "the SYN is repeated");
            assert!(passes(&mut guard, 1, 106, Some(b"")), "a download goes on");
            assert!(passes(&mut guard, 1, 900, None) && passes(&mut guard, 1, 901, Some(b"hoist")));
        }
    }

    #[test]
    fn a_console_has_no_control_while_another_process_is_in_its_place() {
        let mut guard = Guard::new(Layer::Ip, NORTH, 0, Memory::default());
        guard.note_epoch(Time::default(), None);
        assert!(passes(&mut guard, 1, 100, None));
        guard.note_rival(Time::default());
        assert!(!passes(&mut guard, 2, 100, None));
        guard.note_epoch(Time::default(), None);
        assert!(!passes(&mut guard, 1, 101, Some(b"hoist")) && !passes(&mut guard, 2, 100, None));
        assert!(passes(&mut guard, 3, 100, None));
    }

    #[test]
    fn a_port_scan_does_not_push_out_a_connection_that_is_idle() {
        let mut guard = Guard::new(Layer::Ip, None, 0, Memory::default());
        guard.set_controller(Time::default(), NORTH);
        assert!(passes(&mut guard, 0, 0, None) && passes(&mut guard, 0, 1, Some(b"")));
        assert!((1..=u16::MAX).all(|port| passes(&mut guard, port, 0, None)));
        assert!(passes(&mut guard, 0, 1, Some(b"hoist")));
    }

    #[test]
    fn a_flood_of_connections_is_bounded_and_spares_one_that_is_in_use() {
        let mut guard = Guard::new(Layer::Ip, None, 0, Memory::default());
        guard.set_controller(Time::default(), NORTH);
        for port in 0..=u16::MAX {
            assert!(passes(&mut guard, port, 0, None) && passes(&mut guard, 0, 1, Some(b"hoist")));
            assert!(guard.connections.len() <= MOST);
        }
    }
}
