//! Keeps from a crane what was written while its console had no control.
//!
//! The tunnel drops such packets. But TCP, QUIC and their like keep what has not been acknowledged, and send it again
//! after the next take. No packet shows when its bytes were written. So a change of control ends all [`Flows`], and
//! each is reset at its next write.
//!
//! Both ends apply this to the packets that go towards the crane. The crane knows of every change, also while a console
//! is cut off. The console can tell the application at once. See `journal/decisions/writes-without-control.md`.

use std::borrow::Cow;
use std::net::IpAddr;
use std::sync::OnceLock;

use etherparse::IpNumber;
use hawser::runtime::{Holder, Spell, SpellCause};
use hawser_io::Layer;
use hawser_proto::{Console, Time};
use nix::net::if_::if_nametoindex;

use super::fast_open::without_cookie;
use super::flows::{FlowKey, Flows};
use super::memory::Memory;
use super::neighbours::Neighbours;
use super::segment::{Segment, slice};
use super::sender::{MARK_LEN, Sender};

/// Guards one peer.
pub(super) struct Guard {
    layer: Layer,
    /// Which console this end is. There is none at the crane.
    own: Option<Console>,
    holder: Holder,
    /// The crane has said that this console has no control. Until then, a reset might not reach the crane's side.
    is_dismissed: bool,
    has_had_epoch: bool,
    /// Packets that the host has sent before this time may have been written without control.
    changed_at: Time,
    flows: Flows,
    /// Only a console on an Ethernet tunnel has them.
    neighbours: Option<Neighbours>,
}

/// What a guard needs of the tunnel's settings.
#[derive(Default)]
pub(super) struct Rules {
    /// The flows that may write across a change of control.
    pub keep_all: bool,
    pub keep_udp: Vec<u16>,
    /// The device's own.
    pub addresses: Vec<IpAddr>,
    pub mtu: u16,
    /// Its name, and its index once a packet has come from it.
    pub device: (String, OnceLock<u32>),
}

pub(super) enum Verdict<'a> {
    /// With these bytes: the console adds a datagram's [mark](super::sender), and the crane removes it.
    Pass(Cow<'a, [u8]>),
    Drop,
    Reset(Segment<'a>),
}

impl Guard {
    /// `own` is this end's console, unless it is the crane, and `generation` is this end's.
    pub fn new(layer: Layer, own: Option<Console>, generation: u32, memory: Memory) -> Self {
        let now = hawser::now();
        let flows = Flows::new(now, memory);
        let mut guard = Self {
            layer,
            own,
            holder: Holder::Unnamed,
            is_dismissed: false,
            has_had_epoch: false,
            changed_at: Time::default(),
            flows,
            neighbours: (own.is_some() && layer == Layer::Ethernet).then(Neighbours::default),
        };
        if std::mem::replace(&mut guard.flows.memory.generations.own, generation) != generation {
            guard.end_flows(now);
        }
        guard
    }

    pub fn is_at_crane(&self) -> bool {
        self.own.is_none()
    }

    /// Whether it is known to have no control, so that a write fails at once.
    pub fn is_shut_out(&self) -> bool {
        self.is_dismissed || (self.holder == Holder::Rival && !self.is_at_crane())
    }

    /// Takes note of whom the crane has named.
    pub fn note_named(&mut self, controller: Option<Console>) {
        self.is_dismissed = !self.is_at_crane() && controller != self.own;
    }

    /// Ends all flows, unless the spell only confirms what the last process knew.
    pub fn begin_spell(&mut self, now: Time, spell: Spell) {
        let last_holder = self.flows.memory.holder.lock().replace(spell.holder);
        let known = &mut self.flows.memory.generations;
        let is_as_before = match spell.cause {
            SpellCause::Holder => {
                Some(spell.holder) == self.own.map(Holder::Console).or(last_holder)
            }
            SpellCause::Generation => spell.generation == Some(known.controllers),
            SpellCause::Desk => spell.desk == known.desk,
        };
        known.controllers = spell.generation.unwrap_or(known.controllers);
        (self.holder, known.desk) = (spell.holder, spell.desk.or(known.desk));
        if !(spell.is_first_word && is_as_before) {
            self.end_flows(now);
        }
    }

    pub fn note_epoch(&mut self, now: Time) {
        match std::mem::replace(&mut self.has_had_epoch, true) {
            // A packet of no known flow may be from before a hand-over to this host.
            false if self.flows.memory.generations.own > 0 => self.distrust_before(now),
            // A host's queue may be from before a change that only the last process has seen.
            false => self.neighbours.iter_mut().for_each(|it| it.note_change(now)),
            true => {}
        }
    }

    fn end_flows(&mut self, now: Time) {
        let has_control = |own| [Holder::Unnamed, Holder::Console(own)].contains(&self.holder);
        self.flows.end_all(self.own.is_none_or(has_control));
        if !self.is_at_crane() {
            self.flows.look_for_closed();
        }
        self.distrust_before(now);
    }

    /// Call it often. A console always hears its own side, but the crane hears only a console that has control and a link.
    pub fn maintain(&mut self, now: Time, has_link: bool) {
        let hears = !self.is_at_crane() || (has_link && self.holder != Holder::Nobody);
        self.flows.listen(now, hears.then_some(self.console()));
    }

    fn distrust_before(&mut self, now: Time) {
        self.changed_at = now;
        self.neighbours.iter_mut().for_each(|it| it.note_change(now));
    }

    /// Judges a packet that goes towards the crane. The host has sent it after `sent_at`.
    pub fn judge<'a>(&mut self, sent_at: Time, packet: &'a [u8], rules: &Rules) -> Verdict<'a> {
        let net = slice(self.layer, packet);
        let marked = net.as_ref().filter(|_| self.is_at_crane());
        let (bare, mut sender) = marked.and_then(|net| Sender::unmark(net, packet)).unzip();
        let packet = bare.unwrap_or(packet);
        let segment = net.as_ref().and_then(|net| Segment::parse(net, packet));
        let mut passed = Cow::from(packet);
        if let Some(it) = &segment {
            let (key, is_spared) = (self.key(it), rules.spares(it));
            if !self.is_at_crane() && !is_spared && it.is_udp_from(&rules.addresses) {
                sender = self.find_sender(key, it, rules);
                let is_new = sender != self.flows.sender(key);
                // An application may open a new socket while the old one's datagrams wait to be read.
                if is_new
                    && sender.is_some()
                    && self.flows.note_closed(hawser::now(), key) >= Some(sent_at)
                {
                    return Verdict::Drop;
                }
                // A longer packet would be split.
                let is_worth_it = is_new
                    || sender == Some(Sender::CLOSED)
                    || self.flows.is_unanswered_successor(key)
                    || it.ip_len() + MARK_LEN <= rules.mtu.into();
                passed = sender.filter(|_| is_worth_it).map_or(passed, |it| it.mark(packet).into());
            }
            if !self.admits(sent_at, it, sender) && !is_spared {
                self.flows.note_refusal(key);
                let is_releasing =
                    !self.is_at_crane() && self.holder == Holder::Nobody && !self.is_dismissed;
                return segment.filter(|_| !is_releasing).map_or(Verdict::Drop, Verdict::Reset);
            }
        } else if let Some(answer) = net.as_ref().and_then(|net| Segment::parse_bounce(net, packet))
            && (sender == Some(Sender::CLOSED)
                || (!self.is_at_crane() && rules.addresses.contains(&answer.ends[1].ip())))
        {
            self.flows.note_bounce(self.key_of_answer(&answer));
            if !self.is_at_crane() {
                passed = Sender::CLOSED.mark(packet).into();
            }
        }
        let has_waited = segment.is_none_or(|it| it.tcp.is_none())
            && (self.neighbours.as_mut().zip(net))
                .is_some_and(|(it, net)| it.may_have_waited(sent_at, &net, packet));
        let is_stale = !self.is_at_crane() && (sent_at < self.changed_at || has_waited);
        if is_stale { Verdict::Drop } else { Verdict::Pass(passed) }
    }

    /// The kernel names only one of the sockets that share a port, so an ended flow's counts until it is closed.
    fn find_sender(&self, key: FlowKey, segment: &Segment<'_>, rules: &Rules) -> Option<Sender> {
        let (name, index) = &rules.device;
        let index = index.get_or_init(|| if_nametoindex(name.as_str()).unwrap_or(0));
        // The kernel finds no socket either at ports that NAT has given out.
        let is_local = segment.is_unforwarded() && self.flows.sender(key).is_some();
        let closed =
            || (is_local && !Sender::may_be_translated(key.ends)).then_some(Sender::CLOSED);
        let found = Sender::find(key.ends, *index).or_else(closed)?;
        let ended = self.flows.sender(key).filter(|&it| it != found && self.flows.has_ended(key));
        ended.filter(|it| it.may_be_at(key.ends[0].port())).or(Some(found))
    }

    /// What passes in place of a packet from the crane's side, if that [offers a cookie](super::fast_open).
    pub fn replace_answer(&self, packet: &[u8], rules: &Rules) -> Option<Vec<u8>> {
        let net = slice(self.layer, packet).filter(|_| !rules.keep_all)?;
        without_cookie(&Segment::parse(&net, packet)?, packet)
    }

    /// Takes note of a packet from the crane's side, which always passes. Returns an error for its sender if a packet
    /// to that sender has been refused, since a client there would wait for ever.
    pub fn note_answer(&mut self, now: Time, packet: &[u8]) -> Option<Vec<u8>> {
        self.neighbours.iter_mut().for_each(|it| it.note_answer(now, packet));
        let it = Segment::parse(&slice(self.layer, packet)?, packet)?;
        let key = self.key_of_answer(&it);
        self.flows.follow_answer(now, key, it.tcp.as_ref().map(|(header, _)| header));
        self.flows.take_refusal(key).then(|| it.reset_for_source())
    }

    fn admits(&mut self, sent_at: Time, segment: &Segment<'_>, sender: Option<Sender>) -> bool {
        self.flows.set_time(sent_at);
        let key = self.key(segment);
        let Some((header, len)) = &segment.tcp else {
            return self.flows.follow_datagram(key, sender);
        };
        let may_write = self.flows.follow_segment(key, header) && !self.is_shut_out();
        may_write || header.rst() || (*len == 0 && !header.syn())
    }

    fn key(&self, Segment { protocol, ends, tcp, .. }: &Segment<'_>) -> FlowKey {
        let console = if tcp.is_some() { 0 } else { self.console() };
        FlowKey { protocol: *protocol, ends: *ends, console, displaced: None }
    }

    fn key_of_answer(&self, answer: &Segment<'_>) -> FlowKey {
        FlowKey { ends: [answer.ends[1], answer.ends[0]], ..self.key(answer) }
    }

    /// The number of the console whose packets this end sees.
    fn console(&self) -> u8 {
        let holder = if let Holder::Console(it) = self.holder { Some(it) } else { None };
        self.own.or(holder).map_or(0, Console::number)
    }
}

impl Rules {
    fn spares(&self, Segment { protocol, ends, .. }: &Segment<'_>) -> bool {
        let is_listed = || ends.iter().any(|it| self.keep_udp.contains(&it.port()));
        self.keep_all || (*protocol == IpNumber::UDP && is_listed())
    }
}

#[cfg(test)]
impl Guard {
    pub fn set_controller(&mut self, now: Time, controller: Option<Console>) {
        self.set_holder(now, controller.map_or(Holder::Nobody, Holder::Console));
        self.note_named(controller);
    }

    fn set_holder(&mut self, now: Time, holder: Holder) {
        let (cause, is_first_word) = (SpellCause::Holder, self.holder == Holder::Unnamed);
        let ((number, generation, desk), role) = (Default::default(), hawser::Role::Responder);
        if holder != self.holder {
            self.begin_spell(
                now,
                Spell { number, cause, is_first_word, role, holder, generation, desk },
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;
    use hawser_proto::TimeDelta;

    use super::super::flows::{LINGER, MOST};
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
        matches!(guard.judge(hawser::now(), &packet, &Rules::default()), Verdict::Pass(_))
    }

    /// A segment from the crane's side.
    fn answer(guard: &mut Guard, port: u16, is_reset: bool) {
        let (mut packet, ip) = (Vec::new(), PacketBuilder::ipv6([2; 16], [1; 16], 64));
        let tcp = ip.tcp(502, port, 0, 1_000).ack(1);
        if is_reset { tcp.rst() } else { tcp }.write(&mut packet, &[]).unwrap();
        guard.note_answer(hawser::now(), &packet);
    }

    /// A packet of this protocol towards the crane, and its answer.
    fn exchange(protocol: IpNumber, port: u8) -> [Vec<u8>; 2] {
        [([1, 2], [0, port, 0, 9]), ([2, 1], [0, 9, 0, port])].map(|([from, to], ports)| {
            let (mut packet, ip) = (Vec::new(), PacketBuilder::ipv4([from; 4], [to; 4], 64));
            ip.write(&mut packet, protocol, &[ports, [0, 8, 0, 0]].concat()).unwrap();
            packet
        })
    }

    fn lets_by(guard: &mut Guard, now: Time, packet: &[u8]) -> bool {
        matches!(guard.judge(now, packet, &Rules::default()), Verdict::Pass(_))
    }

    /// The worker runs for so long, and no packet comes. Returns the time then.
    fn idle(guard: &mut Guard, from: Time, time: TimeDelta, has_link: bool) -> Time {
        let seconds = (0..).map(|it| from + TimeDelta::from_secs(it));
        seconds.take_while(|&it| it <= from + time).for_each(|it| guard.maintain(it, has_link));
        from + time
    }

    fn crane() -> Guard {
        let mut guard = Guard::new(Layer::Ip, None, 0, Memory::default());
        guard.set_controller(Time::default(), NORTH);
        guard
    }

    /// As behind a NAT that has forgotten the flow for a while.
    #[test]
    fn an_answer_that_has_bounced_frees_no_flow_whose_sender_is_unknown() {
        let (mut guard, now) = (crane(), hawser::now());
        let [write, answer] = exchange(IpNumber::UDP, 1);
        assert!(lets_by(&mut guard, now, &write));
        guard.note_answer(now, &answer);
        let answer = Segment::parse(&slice(Layer::Ip, &answer).unwrap(), &answer).unwrap();
        assert!(lets_by(&mut guard, now, &Sender::CLOSED.mark(&answer.reset_for_source())));
        [None, NORTH].into_iter().for_each(|it| guard.set_controller(now, it));
        assert!(!lets_by(&mut guard, now, &write));
    }

    #[test]
    fn a_flow_of_any_protocol_stays_ended_while_it_repeats_and_only_for_its_console() {
        for protocol in [IpNumber::UDP, IpNumber::SCTP, IpNumber(115), IpNumber(50)] {
            let (mut guard, now) = (crane(), hawser::now());
            let [write, answer] = exchange(protocol, 1);
            for console in [NORTH, SOUTH] {
                guard.set_controller(now, console);
                for _ in 0..2 {
                    assert!(lets_by(&mut guard, now, &write));
                    guard.note_answer(now, &answer);
                }
            }
            let mut now = idle(&mut guard, now, LINGER * 9, true);
            guard.set_controller(now, NORTH);
            let passed = [1, 1, 1, 2].map(|it| {
                now = idle(&mut guard, now, LINGER * it / 2, true);
                lets_by(&mut guard, now, &write)
            });
            assert_eq!(passed, [false, false, false, true], "{protocol:?}");
        }
    }

    #[test]
    fn packets_that_name_no_flow_go_on_after_a_change_of_control() {
        for protocol in [IpNumber(253), IpNumber(89), IpNumber::GRE, IpNumber::IPV4] {
            let (mut guard, now) = (crane(), hawser::now());
            let [write, answer] = exchange(protocol, 1);
            for _ in 0..2 {
                assert!(lets_by(&mut guard, now, &write), "{protocol:?}");
                guard.note_answer(now, &answer);
                [None, NORTH].into_iter().for_each(|it| guard.set_controller(now, it));
            }
        }
    }

    #[test]
    fn a_connection_inside_another_tunnel_is_reset_in_that_tunnel_and_the_next_one_passes() {
        let ethernet = [&[2; 6][..], &[4; 6], &[8, 0]].concat();
        let vxlan = [0, 9, 0x12, 0xb5, 0, 0, 0, 0, 8, 0, 0, 0, 0, 0, 7, 0];
        for (protocol, header) in [
            (IpNumber::IPV4, vec![]),
            (IpNumber::GRE, vec![0, 0, 8, 0]),
            (IpNumber::GRE, [&[0xa0, 0, 0x65, 0x58, 0, 0, 0, 0, 0, 0, 0, 7], &*ethernet].concat()),
            (IpNumber::ETHER_IP, [&[0x30, 0], &*ethernet].concat()),
            (IpNumber::UDP, [&vxlan, &*ethernet].concat()),
        ] {
            let carried = |port, data: &[u8]| {
                let (mut inner, mut outer) = (header.clone(), Vec::new());
                let tcp = PacketBuilder::ipv4([5; 4], [6; 4], 64).tcp(port, 502, 0, 1_000);
                if data.is_empty() { tcp.syn() } else { tcp }.write(&mut inner, data).unwrap();
                PacketBuilder::ipv4([1; 4], [2; 4], 64)
                    .write(&mut outer, protocol, &inner)
                    .unwrap();
                outer
            };
            let (mut guard, now) = (crane(), hawser::now());
            for port in [1, 2] {
                let write = carried(port, b"hoist");
                assert!(lets_by(&mut guard, now, &carried(port, b"")));
                assert!(lets_by(&mut guard, now, &write));
                [None, NORTH].into_iter().for_each(|it| guard.set_controller(now, it));
                let Verdict::Reset(it) = guard.judge(now, &write, &Rules::default()) else {
                    panic!("the old write has passed in {protocol:?}");
                };
                let resets = [it.reset_for_source(), it.reset_for_destination().unwrap()];
                for (reset, (host, to)) in resets.iter().zip([(1, port), (2, 502)]) {
                    let it = Segment::parse(&slice(Layer::Ip, reset).unwrap(), reset).unwrap();
                    assert!(it.tcp.unwrap().0.rst() && it.ends[1].port() == to);
                    assert_eq!((reset[9], &reset[16..20]), (protocol.0, &[host; 4][..]));
                    let sum = etherparse::checksum::Sum16BitWords::new().add_slice(&reset[20..]);
                    assert!(header.first() != Some(&0xa0) || sum.ones_complement() == 0);
                }
            }
        }
    }

    /// Two desks have the same address, and their panels the same port.
    #[test]
    fn a_socket_stays_shut_out_whoever_has_had_its_port_since_and_however_long_it_was_silent() {
        let (mut guard, now) = (crane(), hawser::now());
        let [write, answer] = exchange(IpNumber::UDP, 1);
        let [first, second, third] =
            [3, 5, 7].map(|it| Sender(it.try_into().unwrap()).mark(&write));
        for marked in [&first, &second] {
            let verdict = guard.judge(now, marked, &Rules::default());
            assert!(matches!(verdict, Verdict::Pass(it) if it == write));
            guard.note_answer(now, &answer);
            [None, NORTH].into_iter().for_each(|it| guard.set_controller(now, it));
        }
        for silence in [0, 9] {
            let later = idle(&mut guard, now, LINGER * silence, true);
            (2..40).for_each(|port| _ = converse(&mut guard, later, port, 1));
            assert!([&first, &second, &write].iter().all(|it| !lets_by(&mut guard, later, it)));
        }
        assert!(lets_by(&mut guard, now + LINGER * 9, &third));
    }

    /// Opens a UDP flow with so many answered requests. Returns its next request.
    fn converse(guard: &mut Guard, now: Time, port: u8, requests: usize) -> Vec<u8> {
        let [write, answer] = exchange(IpNumber::UDP, port);
        for _ in 0..requests {
            assert!(lets_by(guard, now, &write));
            guard.note_answer(now, &answer);
        }
        write
    }

    #[test]
    fn a_crane_forgets_no_flow_of_a_console_that_it_cannot_hear() {
        for requests in [1, 2] {
            let (mut guard, now) = (crane(), hawser::now());
            let write = converse(&mut guard, now, 1, requests);
            idle(&mut guard, now, LINGER * 2, false);
            guard.set_controller(now + LINGER * 2, SOUTH);
            idle(&mut guard, now + LINGER * 2, LINGER * 2, true);
            (2..40).for_each(|port| _ = converse(&mut guard, now + LINGER * 4, port, 1));
            guard.set_controller(now + LINGER * 5, NORTH);
            assert!(!lets_by(&mut guard, now + LINGER * 5, &write));
            idle(&mut guard, now + LINGER * 5, LINGER * 2, false);
            assert!(!lets_by(&mut guard, now + LINGER * 7, &write), "after an outage");
            guard.maintain(now + LINGER * 9, true);
            assert!(!lets_by(&mut guard, now + LINGER * 9, &write), "after its own pause");
        }
    }

    #[test]
    fn silence_counts_also_in_a_tunnel_that_is_idle() {
        let (mut guard, now) = (crane(), hawser::now());
        let write = converse(&mut guard, now, 1, 2);
        let later = idle(&mut guard, now, LINGER, true);
        [None, NORTH].into_iter().for_each(|it| guard.set_controller(later, it));
        assert!(lets_by(&mut guard, later, &write));
    }

    #[test]
    fn a_session_that_the_cranes_side_has_opened_can_be_ended_once_it_has_its_answer() {
        let (mut guard, now) = (crane(), hawser::now());
        let [write, call] = exchange(IpNumber::UDP, 1);
        guard.note_answer(now, &call);
        let passed = [(); 2].map(|()| {
            [None, NORTH].into_iter().for_each(|it| guard.set_controller(now, it));
            lets_by(&mut guard, now, &write)
        });
        assert_eq!(passed, [true, false]);
    }

    #[test]
    fn a_crane_that_a_reload_has_replaced_ends_no_flow_of_the_same_controller() {
        for (console, goes_on) in [(NORTH, true), (SOUTH, false)] {
            let mut guard = Guard::new(Layer::Ip, None, 0, crane().flows.memory);
            assert!(passes(&mut guard, 1, 100, None));
            guard.set_controller(Time::default(), console);
            assert_eq!(passes(&mut guard, 1, 101, Some(b"hoist")), goes_on);
        }
    }

    #[test]
    fn a_change_of_control_shuts_no_port_that_was_given_up_long_before() {
        for own in [None, NORTH] {
            let (mut guard, now) =
                (Guard::new(Layer::Ip, own, 0, Memory::default()), hawser::now());
            guard.set_controller(now, NORTH);
            let ([closed, idle], later) = (
                [1, 2].map(|it| converse(&mut guard, now, it, 2)),
                idle(&mut guard, now, LINGER, true),
            );
            let recent = converse(&mut guard, later, 3, 2);
            guard.set_controller(later, None);
            assert!(own.is_none() || !lets_by(&mut guard, later, &idle));
            guard.set_controller(later, NORTH);
            assert!(lets_by(&mut guard, later, &closed) && !lets_by(&mut guard, later, &recent));
            assert!(own.is_none() || !lets_by(&mut guard, later, &idle), "it had no control");
        }
    }

    #[test]
    fn the_first_word_of_a_desk_ends_the_flows_of_any_other_desk() {
        for (first_word, goes_on) in [(7, true), (8, false)] {
            let mut guard = Guard::new(Layer::Ip, None, 0, Memory::default());
            let spell = |desk| Spell {
                number: 1,
                cause: SpellCause::Desk,
                is_first_word: true,
                role: hawser::Role::Responder,
                holder: Holder::Unnamed,
                generation: None,
                desk: Some(desk),
            };
            guard.begin_spell(Time::default(), spell(7));
            assert!(passes(&mut guard, 1, 100, None));
            guard.begin_spell(Time::default(), spell(first_word));
            assert_eq!(passes(&mut guard, 1, 101, Some(b"hoist")), goes_on);
        }
    }

    #[test]
    fn a_connection_that_only_the_cranes_side_has_shown_to_be_open_may_wait() {
        let mut guard = crane();
        assert!(passes(&mut guard, 1, 0, None));
        answer(&mut guard, 1, false);
        for port in 0..9 {
            lets_by(&mut guard, hawser::now() + LINGER, &exchange(IpNumber::UDP, port)[0]);
        }
        assert!(passes(&mut guard, 1, 1, Some(b"hoist")));
    }

    #[test]
    fn connections_that_the_cranes_side_has_reset_push_out_none_that_is_idle() {
        let mut guard = crane();
        for port in 0..20_000 {
            assert!(
                passes(&mut guard, port, 0, None) && passes(&mut guard, port, 1, Some(b"read"))
            );
            answer(&mut guard, port, port > 0);
        }
        assert!(passes(&mut guard, 0, 5, Some(b"hoist")));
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
        assert!(passes(&mut guard, 1, 100, None));
        guard.set_holder(Time::default(), Holder::Rival);
        assert!(!passes(&mut guard, 2, 100, None));
        guard.set_holder(Time::default(), Holder::Unnamed);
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
            assert!(guard.flows.count() <= MOST);
        }
    }
}
