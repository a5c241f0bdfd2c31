//! Two ends in states that no short run reaches, and no outsider can set up.

mod forwarding;
mod pauses;
mod rotation;

use std::cell::Cell;
use std::collections::VecDeque;
use std::net::SocketAddr;

use hawser_proto::*;
use hawser_wire::TICK;
use hawser_wire::format::packet::StreamNumber;
use hawser_wire::format::{FIRST_NUMBER, Kind, wire_len};

use crate::testing::TestEnd;

const STEP: TimeDelta = TimeDelta::from_millis(1);
const DEADLINE: TimeDelta = TimeDelta::from_millis(60);

/// An initiator that sends some streams to a responder, over direct paths with the least MTU.
struct Ends {
    now: Time,
    ends: [TestEnd; 2],
    streams: Vec<StreamId>,
    sent: usize,
    delivered: usize,
    /// The responder's corrections and changes.
    told: Vec<Event<'static>>,
    /// The longest datagram so far, with its headers.
    longest: usize,
    /// How long a datagram of this length takes on this path, if it arrives.
    delay: fn(usize, usize) -> Option<TimeDelta>,
    /// For each end, the datagrams on their way to it: when each arrives, and from where.
    in_flight: [VecDeque<(Time, SocketAddr, Vec<u8>)>; 2],
    /// The initiator gets none of the responder's datagrams.
    is_deaf: bool,
    /// By how much hidden pauses have set each end's clock back.
    paused: [TimeDelta; 2],
}

fn address(end: usize, path: usize) -> SocketAddr {
    ([0xfd00, 0, 0, 0, 0, 0, 0, end as u16], 7000 + path as u16).into()
}

impl Ends {
    fn new(paths: usize, streams: usize) -> Self {
        Self::with_deadline(paths, streams, DEADLINE)
    }

    fn with_deadline(paths: usize, streams: usize, deadline: TimeDelta) -> Self {
        let entropy = [[3; 32], [4; 32]].map(Entropy::new);
        let mut ends = Self::unconnected(paths, streams, deadline, entropy);
        ends.run(300, false);
        ends
    }

    fn unconnected(
        paths: usize,
        streams: usize,
        deadline: TimeDelta,
        entropy: [Entropy; 2],
    ) -> Self {
        let mut entropy = entropy.into_iter();
        let now = Time::default() + TimeDelta::from_secs(1);
        let keys = [1, 2].map(|byte| PrivateKey::from_bytes([byte; 32]));
        let mut ends = [(0, Role::Initiator), (1, Role::Responder)].map(|(end, role)| {
            let path = |path| PathConfig {
                rate: Rate(10_000_000),
                is_rate_assumed: false,
                mtu: *MTU_RANGE.start(),
                min_delay: TimeDelta::ZERO,
                min_delay_back: TimeDelta::ZERO,
                metered: false,
                route: if end == 0 { Route::Connect(address(1, path)) } else { Route::Listen },
            };
            let config = ConnectionConfig {
                id: ConnectionId(1),
                role,
                key: keys[end].clone(),
                peers: vec![keys[1 - end].public().into()],
                handover: None,
                generation: 0,
                clock_error: None,
                keep_alive: DEFAULT_KEEP_ALIVE,
                importance: 0,
                paths: (0..paths).map(path).collect(),
            };
            TestEnd::new(config, entropy.next().unwrap(), now)
        });
        let add = |number: usize| {
            let name = number.to_string();
            let (delivery, priority, redundancy) = Default::default();
            ends[1]
                .add_receiver(now, RecvConfig { name: name.clone(), deadline, delivery })
                .unwrap();
            ends[0].add_sender(now, SendConfig { name, deadline, priority, redundancy }).unwrap()
        };
        let streams = (0..streams).map(add).collect();
        let (delay, in_flight) = (|_, _| Some(TimeDelta::ZERO), Default::default());
        Self {
            now,
            ends,
            streams,
            sent: 0,
            delivered: 0,
            told: Vec::new(),
            longest: 0,
            delay,
            in_flight,
            is_deaf: false,
            paused: Default::default(),
        }
    }

    /// Plays so many steps, with a message in each if it `sends`.
    fn run(&mut self, steps: usize, sends: bool) {
        for _ in 0..steps {
            self.now += STEP;
            let now = self.now;
            if sends {
                let stream = self.streams[self.sent % self.streams.len()];
                self.ends[0].send(now, stream, now, &[7; 100]).unwrap();
                self.sent += 1;
            }
            for end in 0..2 {
                let mut outbox = Outbox::default();
                self.ends[end].poll_transmit(now - self.paused[end], &mut outbox);
                for (transmit, bytes) in outbox.iter().filter(|_| end == 0 || !self.is_deaf) {
                    self.longest = self.longest.max(wire_len(transmit.to, bytes.len()));
                    let from = address(end, transmit.socket);
                    if let Some(delay) = (self.delay)(transmit.socket, bytes.len()) {
                        let (queue, at) = (&mut self.in_flight[1 - end], now + delay);
                        queue.insert(
                            queue.partition_point(|it| it.0 <= at),
                            (at, from, bytes.into()),
                        );
                    }
                }
                while let Some((_, from, bytes)) =
                    self.in_flight[1 - end].pop_front_if(|it| it.0 <= now)
                {
                    _ = self.ends[1 - end].handle_datagram(
                        now - self.paused[1 - end],
                        from,
                        &bytes,
                    );
                }
                while let Some((_, event)) = self.ends[end].poll_event(now - self.paused[end]) {
                    match event {
                        Event::Delivered(it) => self.delivered += it.iter().count(),
                        Event::Corrected(it) if end == 1 => self.told.push(Event::Corrected(it)),
                        Event::Connection(it) if end == 1 => self.told.push(Event::Connection(it)),
                        _ => {}
                    }
                }
            }
        }
    }

    /// Makes every counter of every path take eight bytes.
    fn grow_old(&mut self) {
        self.ends.iter_mut().for_each(|end| end.grow_old());
        // The jump looks like a storm on every path, which has to pass.
        self.run(3_000, true);
        self.run(100, false);
        (self.sent, self.delivered) = (0, 0);
    }

    fn expect_delivery(&mut self) {
        self.run(1_000, true);
        self.run(100, false);
        assert_eq!(self.delivered, self.sent);
    }
}

#[test]
fn control_packets_of_an_old_session_fit_the_least_mtu_and_report_every_path() {
    for (paths, streams) in [(3, 1), (6, MAX_STREAMS), (MAX_PATHS, 1), (MAX_PATHS, MAX_STREAMS)] {
        let mut ends = Ends::new(paths, streams);
        ends.grow_old();
        ends.expect_delivery();
        assert!(ends.longest <= 576, "{} bytes, with {paths} paths", ends.longest);
        for _ in 0..200 {
            ends.run(1, true);
            let states = ends.ends[0].stats().paths.into_iter().map(|path| path.send.state);
            assert_eq!(Vec::from_iter(states), vec![PathState::Active; paths]);
        }
    }
}

#[test]
fn a_backlog_beyond_the_window_is_shed_and_all_the_rest_arrives() {
    // The second length needs two symbols.
    for (count, len) in [(20_000, 200), (10_000, 600)] {
        let mut ends = Ends::with_deadline(1, 1, TimeDelta::from_secs(10));
        let mut accepted = 0;
        for _ in 0..count / 40 {
            for _ in 0..40 {
                let sent = ends.ends[0].send(ends.now, ends.streams[0], ends.now, &vec![7; len]);
                accepted += usize::from(!sent.unwrap().shed);
            }
            ends.run(1, false);
        }
        ends.run(11_000, false);
        assert_eq!(ends.delivered, accepted);
        assert!(accepted > count * 2 / 5, "{accepted}");
    }
}

/// The first part is the longest datagram. The other paths bring it too, but after the quick path's next report.
#[test]
fn a_quick_path_that_drops_one_part_of_each_report_takes_no_other_path_down() {
    let mut ends = Ends::new(MAX_PATHS, 1);
    ends.delay = |path, _| Some(if path == 0 { TimeDelta::ZERO } else { STEP * 25 });
    ends.grow_old();
    ends.delay = |path, len| {
        if path == 0 { (len < 400).then_some(TimeDelta::ZERO) } else { Some(STEP * 25) }
    };
    ends.run(2_000, true);
    let states = ends.ends[0].stats().paths.into_iter().skip(1).map(|path| path.send.state);
    assert_eq!(Vec::from_iter(states), [PathState::Active; MAX_PATHS - 1]);
}

#[test]
fn a_paused_stream_is_not_decoded_although_its_sender_goes_on() {
    let mut ends = Ends::new(2, 1);
    ends.expect_delivery();
    let (now, before) = (ends.now, ends.delivered);
    let stream = ends.ends[1].stats().receivers[0].stream;
    ends.ends[1].set_place(now, stream, hawser_proto::for_worker::Place::Paused);
    ends.is_deaf = true;
    ends.run(500, true);
    ends.run(100, false);
    assert_eq!(ends.ends[0].stats().senders[0].shed, 0, "the sender knows of no pause");
    assert_eq!((ends.delivered - before, ends.ends[1].stats().receivers[0].lost), (0, 500));

    let now = ends.now;
    ends.ends[1].resume_streams(now);
    (ends.is_deaf, ends.sent, ends.delivered) = (false, 0, 0);
    ends.expect_delivery();
}

impl Ends {
    /// Sends a repair that names symbols far ahead of the stream. A lucky guess has a valid tag.
    fn guess(&mut self, is_lucky: bool) -> Result<(), DropReason> {
        let stream = StreamNumber(0);
        let first = (FIRST_NUMBER + 1_000_000) as u32;
        let equation = [&[0, 1], &first.to_be_bytes()[..], &[0, 4], &[9; 100]].concat();
        let mut body = Vec::new();
        let protection = self.ends[0].protection(0);
        protection.data().write(Kind::Repair, stream, &mut body, |out| out.extend(equation));
        protection.packet_number -= u64::from(!is_lucky);
        *body.last_mut().unwrap() ^= u8::from(!is_lucky);
        self.pass_repair(&body, self.now)
    }

    /// Gives the responder a datagram of the first path with this repair, which `arrived` then.
    fn pass_repair(&mut self, body: &[u8], arrived: Time) -> Result<(), DropReason> {
        let mut outbox = Outbox::default();
        self.ends[0].send_repair(self.now, 0, body, &mut outbox);
        let datagrams = outbox.iter().map(|it| Received::new(address(0, 0), arrived, it.1));
        let outcomes = datagrams.map(|it| self.ends[1].handle_received(self.now, it));
        outcomes.reduce(Result::and).expect("the trunk is open")
    }
}

#[test]
fn a_guess_that_succeeds_after_many_have_failed_cannot_spoil_the_epoch() {
    let mut ends = Ends::new(2, 1);
    ends.run(100, true);
    (0..5_000).for_each(|_| assert_eq!(ends.guess(false), Err(DropReason::Tampered)));
    _ = ends.guess(true);
    ends.expect_delivery();
}

/// Two copies of one process's memory have the same keys and the same packet numbers.
#[test]
fn a_process_that_is_restored_from_a_snapshot_uses_no_nonce_again() {
    let [one, other] = [1, 2].map(|byte| {
        let (mut snapshot, mut sealed) = (Ends::new(1, 1), Vec::new());
        let protection = snapshot.ends[0].protection(0);
        protection.seal_control(&mut sealed, &[byte; 16]);
        Vec::from_iter(sealed[10..26].iter().map(|it| it ^ byte))
    });
    assert_ne!(one, other, "the same key stream");
}

/// Both copies have the same memory up to the handshake. Only then do their kernels differ.
#[test]
fn two_copies_of_either_end_do_not_make_the_same_session() {
    thread_local!(static KERNEL: Cell<u8> = const { Cell::new(0) });
    let epoch = |copied: usize, kernel: u8| {
        KERNEL.set(0);
        let mut entropy = [[3; 32], [4; 32]].map(Entropy::new);
        entropy[copied] = Entropy::from_source(|| [KERNEL.get(); 32]);
        let mut ends = Ends::unconnected(1, 1, DEADLINE, entropy);
        KERNEL.set(kernel);
        ends.run(300, false);
        ends.ends[0].stats().senders[0].epoch.unwrap()
    };
    for end in 0..2 {
        assert!(epoch(end, 1) == epoch(end, 1) && epoch(end, 1) != epoch(end, 2), "end {end}");
    }
}

impl Ends {
    /// The next repair of the first path.
    fn repair(&mut self) -> Vec<u8> {
        let mut body = Vec::new();
        let write = |out: &mut Vec<u8>| out.extend([9; 100]);
        self.ends[0].protection(0).data().write(Kind::Repair, StreamNumber(0), &mut body, write);
        body
    }

    /// The responder is behind, and finds this repair past its deadline.
    fn shed(&mut self, body: &[u8]) {
        self.ends[1].set_behind(true);
        // One that it read would be malformed.
        assert_eq!(self.pass_repair(body, self.now - DEADLINE - STEP), Ok(()));
        self.ends[1].set_behind(false);
    }

    /// How many of the first path's packets the next report would show as not arrived.
    fn absent(&mut self) -> u64 {
        self.run(1, true);
        let counters = self.ends[1].loss_counters(0);
        counters.next - FIRST_NUMBER - counters.arrived
    }
}

/// Passes 200 repairs of a symbol that has arrived, each with the byte at this place spoiled. Returns which are refused.
fn refusals_of_redundant_repairs(spoiled: Option<usize>) -> Vec<bool> {
    let mut ends = Ends::new(1, 1);
    ends.run(2, true);
    let equation = [&[0; 2][..], &(FIRST_NUMBER as u32).to_be_bytes(), &[0, 1], &[9; 100]].concat();
    let pass = |_| {
        let (mut body, write) = (Vec::new(), |out: &mut Vec<u8>| out.extend(&equation));
        ends.ends[0].protection(0).data().write(Kind::Repair, StreamNumber(0), &mut body, write);
        spoiled.into_iter().for_each(|at| body[at] ^= 1);
        ends.pass_repair(&body, ends.now).is_err()
    };
    (0..200).map(pass).collect()
}

#[test]
fn of_repairs_that_add_nothing_no_false_head_counts_and_at_most_63_false_payloads() {
    assert!(!refusals_of_redundant_repairs(None).contains(&true));
    // The packet's head, the equation's, and the tag's first bytes.
    for at in (0..13).chain(113..116) {
        assert!(!refusals_of_redundant_repairs(Some(at)).contains(&false), "byte {at}");
    }
    for at in [13, 112, 116, 120] {
        let refusals = refusals_of_redundant_repairs(Some(at));
        assert!(refusals.is_sorted() && refusals[63], "byte {at}");
    }
}

#[test]
fn true_packets_that_are_shed_count_as_arrived() {
    let mut ends = Ends::new(1, 1);
    [(); 200].map(|()| ends.repair()).iter().for_each(|body| ends.shed(body));
    assert_eq!(ends.absent(), 0);
    // Out of order, each one that is picked for a check may settle the other.
    for _ in 0..100 {
        let [first, second] = [ends.repair(), ends.repair()];
        [second, first].iter().for_each(|body| ends.shed(body));
    }
    assert!(ends.absent() <= 10);
}

#[test]
fn forged_packets_that_are_shed_hide_few_losses() {
    let mut ends = Ends::new(1, 1);
    for _ in 0..500 {
        let mut body = ends.repair();
        *body.last_mut().unwrap() ^= 1;
        ends.shed(&body);
    }
    assert!(ends.absent() >= 500 - 64);
}

#[test]
fn copies_of_a_true_packet_that_are_shed_hide_no_loss() {
    let mut ends = Ends::new(1, 1);
    for _ in 0..10 {
        let [.., last] = [(); 10].map(|()| ends.repair());
        (0..10).for_each(|_| ends.shed(&last));
    }
    assert_eq!(ends.absent(), 90);
}

#[test]
fn packets_that_a_relay_has_held_back_hide_no_loss_when_they_are_shed() {
    let mut ends = Ends::new(1, 1);
    let held = [(); 100].map(|()| ends.repair());
    ends.run(60, true);
    held.iter().for_each(|body| ends.shed(body));
    (0..100).for_each(|_| _ = ends.repair());
    assert_eq!(ends.absent(), 200);
}

#[test]
fn a_packet_that_is_shed_twice_counts_once_for_its_stream() {
    let mut ends = Ends::new(1, 1);
    let count = |ends: &Ends| ends.ends[1].arrived_for(0, StreamNumber(0));
    let before = count(&ends);
    for _ in 0..100 {
        let body = ends.repair();
        (0..2).for_each(|_| ends.shed(&body));
    }
    let counted = count(&ends) - before;
    assert!(counted <= 100, "{counted} of 100");
}

/// Both paths lack 100 packets after a stall. One socket has dropped that many, so the other path has lost its own.
#[test]
fn one_sockets_overflow_hides_no_loss_of_another_path() {
    let [calm, overflowed] = [0, 100].map(|dropped| {
        let mut ends = Ends::new(2, 1);
        ends.run(50, true);
        for path in 0..2 {
            for _ in 0..100 {
                ends.ends[0].protection(path).data().write(
                    Kind::Repair,
                    StreamNumber(0),
                    &mut Vec::new(),
                    |_| (),
                );
            }
        }
        ends.now += TimeDelta::from_millis(30);
        ends.ends[1].note_overflow(dropped);
        ends.run(10, true);
        let counters = (0..2).map(|path| ends.ends[1].loss_counters(path));
        counters.map(|it| it.next - FIRST_NUMBER - it.arrived).sum::<u64>()
    });
    assert_eq!(calm, 200);
    assert!((100..200).contains(&overflowed), "{overflowed} of 200 are reported");
}

const LONG_KEEP_ALIVE: TimeDelta = TimeDelta::from_secs(5);

impl Ends {
    /// They have had no message, and one has a full thread. The initiator has just called, and has had its answer.
    fn woken_with_a_full_thread(full: usize) -> Self {
        let mut ends = Self::new(2, 1);
        ends.ends.iter_mut().for_each(|end| end.set_keep_alive(LONG_KEEP_ALIVE));
        ends.ends[full].set_full(true);
        ends.run(2_000, false);
        let now = ends.now;
        ends.ends[0].force_busy(now, TICK * 2);
        ends.run(30, false);
        ends
    }

    /// Nothing arrives while both go idle, so neither hears the other say so.
    fn lose_the_announcements(&mut self) {
        let delay = std::mem::replace(&mut self.delay, |_, _| None);
        self.run(400, false);
        self.delay = delay;
    }

    fn seems_alive_at(&self, end: usize) -> bool {
        self.ends[end].link_seems_up(self.now) && self.ends[end].peer_seems_alive(self.now)
    }
}

/// It would otherwise be reported as `link_down`, and a standby could take its crane.
#[test]
fn a_peer_that_is_not_called_because_a_thread_is_full_is_not_taken_for_dead() {
    for full in 0..2 {
        let mut ends = Ends::woken_with_a_full_thread(full);
        ends.lose_the_announcements();
        for _ in 0..60 {
            ends.run(100, false);
            assert!(ends.seems_alive_at(0) && ends.seems_alive_at(1), "end {full} is full");
        }
    }
}

#[test]
fn a_dead_peer_of_a_full_thread_is_found_as_soon_as_an_idle_one() {
    for (sends, within) in [(false, 5_170), (true, 170)] {
        let mut ends = Ends::woken_with_a_full_thread(1);
        ends.lose_the_announcements();
        ends.is_deaf = true;
        ends.run(within - if sends { 0 } else { 400 }, sends);
        assert!(!ends.seems_alive_at(0));
    }
}

/// Packets that are too old excuse no silence, so the crane must call before a standby may take over.
#[test]
fn a_crane_calls_its_controller_after_stale_packets_whichever_thread_is_full() {
    for full in 0..2 {
        let mut ends = Ends::woken_with_a_full_thread(full);
        let takeover_after = Some(TimeDelta::from_millis(500));
        ends.ends[1].force_handover(Handover { takeover_after, ..Handover::default() });
        let delay = std::mem::replace(&mut ends.delay, |_, _| Some(TimeDelta::from_millis(400)));
        ends.run(400, false);
        ends.delay = delay;
        ends.run(500, false);
        assert!(ends.seems_alive_at(1), "end {full} is full");
    }
}

/// The thread reads the peer's last packets, which say that it goes idle, too late to be of use.
#[test]
fn a_full_thread_that_has_read_stale_packets_does_not_say_that_a_live_link_is_down() {
    let mut ends = Ends::woken_with_a_full_thread(1);
    ends.delay = |_, _| Some(STEP);
    let mut unread = VecDeque::new();
    for _ in 0..800 {
        ends.run(1, false);
        unread.append(&mut ends.in_flight[1]);
    }
    ends.in_flight[1] = unread;
    let [is_up, is_up_later] = [2_000, 4_000].map(|steps| {
        ends.run(steps, false);
        ends.ends[1].link_seems_up(ends.now)
    });
    assert!(is_up_later, "a keep-alive does not bring it up");
    assert!(is_up, "still down");
}

/// Hundreds of connections that woke for a call would keep the thread full.
#[test]
fn a_call_wakes_neither_end_of_an_unused_connection_beside_a_full_thread() {
    for full in 0..2 {
        let mut ends = Ends::woken_with_a_full_thread(full);
        ends.run(1_000, false);
        // Each end misses one keep-alive, and its first calls are lost.
        let delay = std::mem::replace(&mut ends.delay, |_, _| None);
        while !ends.ends.iter().all(|end| end.is_calling()) {
            ends.run(1, false);
        }
        ends.delay = delay;
        for _ in 0..1_000 {
            ends.run(1, false);
            assert!(ends.ends.iter().all(|end| end.ticks_slowly()), "end {full} is full");
        }
        assert!(ends.seems_alive_at(0) && ends.seems_alive_at(1), "end {full} is full");
    }
}

/// The answers to its last calls are lost, and the full thread has not woken, so no other packet comes.
#[test]
fn an_end_that_has_been_busy_does_not_take_a_full_thread_for_dead() {
    let mut ends = Ends::woken_with_a_full_thread(1);
    ends.run(1_000, false);
    let now = ends.now;
    ends.ends[0].force_busy(now, TimeDelta::from_millis(300));
    for step in 0..1_000 {
        ends.is_deaf = step > 270;
        ends.run(1, false);
        assert!(ends.seems_alive_at(0), "after {step} ms");
    }
    ends.run(200, true);
    assert!(!ends.seems_alive_at(0), "the answers hide its death");
}

#[test]
fn both_ends_send_fewer_keep_alives_while_a_thread_is_full_and_the_connection_is_unused() {
    let mut ends = Ends::new(2, 1);
    let intervals = |ends: &mut Ends, is_full| {
        ends.ends[1].set_full(is_full);
        ends.run(3_000, false);
        assert!(ends.seems_alive_at(0) && ends.seems_alive_at(1));
        ends.ends.each_ref().map(|end| end.tick_period().end - end.tick_period().start)
    };
    assert_eq!(intervals(&mut ends, true), [TimeDelta::from_millis(500); 2]);
    assert_eq!(intervals(&mut ends, false), [DEFAULT_KEEP_ALIVE; 2]);
}

/// One keep-alive is lost, and then whatever the caller is sent for 70 ms.
#[test]
fn two_lost_calls_on_the_only_path_do_not_take_a_full_thread_for_dead() {
    let mut ends = Ends::new(1, 1);
    ends.ends[1].set_full(true);
    ends.run(3_000, false);
    ends.is_deaf = true;
    while !ends.ends[0].is_calling() {
        ends.run(1, false);
    }
    for step in 0..1_000 {
        ends.is_deaf = step < 70;
        ends.run(1, false);
        assert!(ends.seems_alive_at(0), "after {step} ms");
    }
}

/// The thread is crowded too, so its keep-alive is longer than the configured one.
#[test]
fn a_crowded_thread_finds_a_dead_idle_peer_within_the_configured_keep_alive() {
    let mut ends = Ends::new(2, 1);
    ends.ends[1].set_full(true);
    ends.run(3_000, false);
    while ends.ends[0].tick_period().start != ends.now {
        ends.run(1, false);
    }
    ends.delay = |_, _| None;
    let [seems_alive, seems_alive_later] = [270, 400].map(|steps| {
        ends.run(steps, false);
        ends.seems_alive_at(1)
    });
    assert!(!seems_alive_later, "it is never found");
    hawser_testkit::known_bug("D10", "found late", || assert!(!seems_alive, "it is found late"));
}

#[test]
fn a_message_that_is_named_late_after_its_confirmation_counts_only_as_lost() {
    let mut ends = Ends::new(1, 1);
    let epoch = ends.ends[1].stats().receivers[0].epoch.unwrap();
    let counts = |ends: &mut Ends| {
        ends.run(600, false);
        let stats = &ends.ends[0].stats().senders[0];
        [stats.received, stats.unchecked, stats.lost]
    };
    ends.ends[1].set_checked(epoch, Seq(60));
    ends.run(100, true);
    assert_eq!(counts(&mut ends), [60, 40, 0]);
    ends.ends[1].set_undelivered(Undelivered { lost: 30, ..Undelivered::none(epoch) });
    ends.ends[1].set_checked(epoch, Seq(100));
    assert_eq!(counts(&mut ends), [70, 0, 30]);
}

#[test]
fn a_stream_whose_last_confirmation_is_late_waits_for_the_check_and_leaves_no_message_uncounted() {
    let mut ends = Ends::new(1, 1);
    let epoch = ends.ends[1].stats().receivers[0].epoch.unwrap();
    let counts = |ends: &mut Ends, steps, held_from| {
        ends.ends[1].set_undelivered(Undelivered { held_from, ..Undelivered::none(epoch) });
        ends.run(steps, false);
        let stats = &ends.ends[0].stats().senders[0];
        [stats.received, stats.unchecked, stats.unconfirmed]
    };
    ends.ends[1].set_checked(epoch, Seq(60));
    ends.run(100, true);
    assert_eq!(counts(&mut ends, 3_000, Some(Seq(60))), [60, 0, 0]);
    assert_eq!(counts(&mut ends, 600, None), [60, 40, 0]);
    assert_eq!(counts(&mut ends, 1_000, None), [60, 0, 40]);
}

/// A hundred have been confirmed, and sixty of them checked.
fn partly_checked() -> (Ends, Epoch) {
    let mut ends = Ends::new(1, 1);
    let epoch = ends.ends[1].stats().receivers[0].epoch.unwrap();
    ends.ends[1].set_checked(epoch, Seq(60));
    ends.run(100, true);
    ends.run(400, false);
    (ends, epoch)
}

#[test]
fn what_is_unchecked_at_a_cut_gets_its_outcome_afterwards() {
    let (mut ends, epoch) = partly_checked();
    ends.delay = |_, _| None;
    ends.run(2_500, false);
    ends.ends[1].set_checked(epoch, Seq(100));
    ends.delay = |_, _| Some(TimeDelta::ZERO);
    ends.run(5_000, false);
    assert_eq!(ends.ends[0].stats().senders[0].received, 100);
}

#[test]
fn what_is_unchecked_when_the_receiver_closes_is_not_counted_as_received() {
    let (mut ends, _) = partly_checked();
    let stream = ends.ends[1].stats().receivers[0].stream;
    ends.ends[1].close_stream(ends.now, stream);
    ends.run(500, false);
    let stats = &ends.ends[0].stats().senders[0];
    assert_eq!([stats.received, stats.unconfirmed], [60, 40]);
}

#[test]
fn a_check_never_overtakes_the_losses_that_it_has_found() {
    for wait in 0..300 {
        let (mut ends, epoch) = partly_checked();
        ends.run(wait, false);
        ends.ends[1].set_undelivered(Undelivered { lost: 30, ..Undelivered::none(epoch) });
        ends.ends[1].set_checked(epoch, Seq(100));
        ends.run(3_000, false);
        let stats = &ends.ends[0].stats().senders[0];
        assert_eq!([stats.received, stats.lost], [70, 30], "after {wait} ms");
    }
}

/// Thirty of the forty whose check it has given up prove late. If fifty more are confirmed first, it may be any of those.
#[test]
fn the_losses_of_messages_that_were_given_up_are_not_charged_to_later_ones() {
    for ([before, after], expected) in [([0, 50], [110, 0, 40]), ([50, 0], [80, 0, 70])] {
        let (mut ends, epoch) = partly_checked();
        ends.run(5_000, false);
        assert_eq!(ends.ends[0].stats().senders[0].unconfirmed, 40);
        ends.run(before, true);
        ends.run(300, false);
        ends.ends[1].set_undelivered(Undelivered { lost: 30, ..Undelivered::none(epoch) });
        ends.ends[1].set_checked(epoch, Seq(150));
        ends.run(5_000, false);
        ends.run(after, true);
        ends.run(600, false);
        let stats = &ends.ends[0].stats().senders[0];
        assert_eq!([stats.received, stats.lost, stats.unconfirmed], expected);
    }
}
