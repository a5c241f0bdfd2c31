//! The desks' tunnel: a device at each desk and each crane, and one pair of the desks' streams between them.
//!
//! The stream to the crane is one of commands, so its epochs alone say who is in control. [`gate`] ends all flows with
//! each epoch. See `journal/decisions/desk-tunnel.md`.

mod gate;
mod ipv4;
mod sockets;
#[cfg(test)]
mod tests;

use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::Arc;

use hawser::config::{DeskTunnelSettings, EndpointSettings, PeerSettings, StreamSettings};
use hawser::runtime::backlog::StreamEvent;
use hawser::runtime::{Adapter, PeerKey, SendStream, Sink, Spell, StreamKey, Watcher};
use hawser::stats::Failures;
use hawser::{Direction, Error, now};
use hawser_io::{Layer, TunQueue};
use hawser_proto::{
    Checked, ConnectionEvent, Epoch, Event, SendError, Seq, Time, TimeDelta, Undelivered,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use self::gate::{Gate, Refusal, Side};
use self::sockets::Sockets;
use super::adapter::{BATCH, LOOK_EVERY, device_deleted};
use super::packet::Headers;
use super::refusals::{DeviceDrops, Reason, Refusals};
use super::segment::Segment;
use super::{DEVICE_QUEUE, cannot};
use crate::adapters::ledger::{Ledger, Message};
use crate::log::{self, Logger, Losses, StreamLog};

/// That of a crane's Ethernet, since many cameras and PLCs heed no word of a smaller one.
const MTU: u16 = 1_500;

/// The device. It goes when this and all the adapters have been dropped.
pub(crate) struct DeskTunnel {
    place: Place,
    /// There is none once an operator has deleted the device. Only the worker that has the streams uses it.
    queue: Arc<Mutex<Option<TunQueue>>>,
}

/// The device's name, its address and the length of its network.
type Place = (String, Ipv4Addr, u8);

pub(crate) struct DeskTunnelAdapter {
    queue: Arc<Mutex<Option<TunQueue>>>,
    address: Ipv4Addr,
    /// When the device's queue was last seen empty.
    empty_at: Time,
    /// The first deadline of the packets that the kernel may be holding.
    held_until: Option<Time>,
    logger: Logger,
    /// There is none until it has a stream.
    gate: Option<Gate>,
    /// A reload may leave others beside these for a while, which are closing.
    sender: Option<StreamKey>,
    receiver: Option<StreamKey>,
    ledgers: FxHashMap<StreamKey, Ledger>,
    /// What this end has for the other, until the next turn.
    resets: Vec<Vec<u8>>,
    refusals: Refusals,
    buffer: Vec<u8>,
}

impl DeskTunnel {
    /// Makes the device, if this is a desk or a crane that has one.
    pub fn open(settings: &EndpointSettings) -> Result<Option<Self>, Error> {
        let Some(place) = Self::place_in(settings) else { return Ok(None) };
        let (device, address, prefix_len) = &place;
        let opened = TunQueue::open_first(device, Layer::Ip);
        let (queue, mut link) = opened.map_err(cannot(format!("make {device}")))?;
        let is_crane = settings.desk_tunnel().is_some_and(|it| it.0.crane == it.1);
        let mut set_up = || {
            link.set_queue_len(DEVICE_QUEUE)?;
            is_crane.then(|| link.allow_loopback()).transpose()?;
            link.set_up(MTU)?;
            link.add_address((*address).into(), *prefix_len)
        };
        set_up().map_err(cannot(format!("set {device} up")))?;
        Ok(Some(Self { place, queue: Arc::new(Some(queue).into()) }))
    }

    /// Whether a process that has this device, or none, can go on with these settings.
    pub fn suits(own: Option<&Self>, settings: &EndpointSettings) -> bool {
        own.map(|it| &it.place) == Self::place_in(settings).as_ref()
    }

    pub fn ready(&self) -> log::Event {
        log::Event::TunnelReady { device: self.place.0.clone(), mtu: MTU }
    }

    /// The adapter of one worker.
    pub fn adapter(&self, logger: &Logger) -> DeskTunnelAdapter {
        DeskTunnelAdapter {
            queue: self.queue.clone(),
            address: self.place.1,
            empty_at: Time::default(),
            held_until: None,
            logger: logger.clone(),
            gate: None,
            sender: None,
            receiver: None,
            ledgers: FxHashMap::default(),
            resets: Vec::new(),
            refusals: Refusals::new(DeviceDrops::new(&self.place.0).into(), logger.clone()),
            buffer: Vec::new(),
        }
    }

    fn place_in(settings: &EndpointSettings) -> Option<Place> {
        let (DeskTunnelSettings { device, prefix_len, .. }, address) = settings.desk_tunnel()?;
        Some((device.clone(), address, *prefix_len))
    }
}

impl DeskTunnelAdapter {
    pub fn has(&self, key: StreamKey) -> bool {
        self.ledgers.contains_key(&key)
    }

    fn gate(&mut self) -> &mut Gate {
        self.gate.as_mut().expect("it has a stream")
    }

    fn ledger(&mut self, key: StreamKey) -> &mut Ledger {
        self.ledgers.get_mut(&key).expect("it has been added")
    }

    /// Gives this end's host a packet. Returns whether that has taken it.
    fn give(&self, packet: &[u8]) -> bool {
        self.queue.lock().as_ref().is_some_and(|it| it.send(packet).is_ok())
    }

    /// Reads up to so many packets, and gives `send` those that pass, with the time after which each was sent.
    fn read_device(
        &mut self,
        most: usize,
        mut send: impl FnMut(&mut Self, Time, &[u8]) -> Result<(), Refusal>,
    ) {
        let (mut buffer, side) = (std::mem::take(&mut self.buffer), self.gate().side());
        buffer.resize(u16::MAX.into(), 0);
        let mut packets = 0..most;
        while let Some(len) = packets.next().and_then(|_| self.recv(&mut buffer)) {
            let (packet, sent_at) = (&mut buffer[..len], self.empty_at);
            let passed = self.gate().pass(side, packet, sent_at);
            let refusal = passed.and_then(|()| send(self, sent_at, packet)).err();
            refusal.and_then(|it| self.refuse(it, packet)).map(|reset| self.give(&reset));
        }
        if packets.is_empty() {
            self.refusals.note_backlog();
        }
        self.buffer = buffer;
    }

    fn recv(&mut self, buffer: &mut [u8]) -> Option<usize> {
        let (asked_at, mut queue) = (now(), self.queue.lock());
        match queue.as_ref()?.recv(buffer) {
            Ok(Some(packet)) => return Some(packet.len()),
            Ok(None) => self.empty_at = asked_at,
            // Its descriptor would stay ready for ever.
            Err(_) => {
                *queue = None;
                self.logger.write(None, device_deleted());
            }
        }
        None
    }

    /// Counts a packet that has not passed. Returns what tells its sender.
    fn refuse(&mut self, refusal: Refusal, packet: &[u8]) -> Option<Vec<u8>> {
        let (Refusal::Drop(reason) | Refusal::Reset(reason)) = refusal else { return None };
        self.refusals.add(reason, 1);
        let segment = Segment::parse_plain(packet).filter(|_| matches!(refusal, Refusal::Reset(_)));
        segment.filter(Segment::may_be_reset).map(|it| it.reset_for_source())
    }

    fn send(
        &mut self,
        key: StreamKey,
        sink: &mut Sink<'_>,
        sent_at: Time,
        packet: &[u8],
    ) -> Result<(), Refusal> {
        let side = self.gate().side();
        let Ledger { log, failures, .. } = self.ledger(key);
        let of_transfer = count_of_transfer(packet);
        failures.transfer_packets += of_transfer;
        match sink.send(now(), sent_at, packet) {
            Ok(sent) if sent.shed => {
                failures.transfer_packets_shed += of_transfer;
                log.write(StreamEvent::shed(sent.seq, 1));
            }
            Ok(_) => {}
            // The desk has left its epoch, whose end is still to be told.
            Err(SendError::NoEpoch) if side == Side::Desk => {
                return Err(Refusal::Reset(Reason::NoCrane));
            }
            Err(why) => {
                failures.refused += 1;
                log.write(StreamEvent::Refused { count: 1, why });
            }
        }
        Ok(())
    }

    /// A packet that the gate refuses has arrived too, so it is no miss.
    fn deliver(&mut self, key: StreamKey, message: Message, payload: &[u8]) {
        let mut packet = std::mem::take(&mut self.buffer);
        payload.clone_into(&mut packet);
        self.ledger(key).failures.transfer_packets += count_of_transfer(payload);
        self.ledger(key).expect(message.seq, None);
        let from = if self.gate().side() == Side::Desk { Side::Crane } else { Side::Desk };
        let passed = match self.receiver == Some(key) {
            true => self.gate().pass(from, &mut packet, now()),
            false => Err(Refusal::Drop(Reason::Ended)),
        };
        if passed.is_ok() && !self.give(&packet) {
            self.ledger(key).lose(message.seq);
        } else {
            self.held_until = self.held_until.into_iter().chain([message.valid_until]).min();
            self.ledger(key).hand_over(message, now());
        }
        let reset = passed.err().and_then(|it| self.refuse(it, payload));
        self.resets.extend(reset.filter(|_| self.resets.len() < BATCH));
        self.buffer = packet;
    }

    /// A stream has begun this epoch, or has none any more.
    fn follow_epoch(&mut self, key: StreamKey, epoch: Option<Epoch>) {
        let (sender, receiver) = (self.sender, self.receiver);
        let [to_crane, back] =
            if self.gate().side() == Side::Desk { [sender, receiver] } else { [receiver, sender] };
        if to_crane == Some(key) || (back == Some(key) && epoch.is_none()) {
            self.resets.clear();
            self.drop_held();
            Vec::from_iter(self.gate().end_flows()).iter().for_each(|it| _ = self.give(it));
        }
        if to_crane == Some(key) {
            self.gate().set_desk(None);
            let desk = epoch.and_then(|it| self.admit(it));
            self.gate().set_desk(desk);
        }
    }

    /// A crane's kernel holds packets for some seconds while a PLC or its router answers no ARP, and they must not outlast their desk.
    /// A crane that is cut off hears of no release, so they must not outlast their deadline either.
    fn drop_held(&self) {
        if let Some(gate) = self.gate.as_ref().filter(|it| it.side() == Side::Crane)
            && let Err(error) = hawser_io::drop_unresolved(gate.settings.machines())
        {
            tracing::warn!(%error, "cannot drop the packets that wait for ARP");
        }
    }

    /// Returns the address of the desk whose epoch this is. A desk first refuses all that has been written so far.
    fn admit(&mut self, epoch: Epoch) -> Option<Ipv4Addr> {
        if self.gate().side() == Side::Crane {
            return self.gate().settings.desk_address(epoch.origin()).ok();
        }
        let began = now();
        let open = Sockets::open_now();
        self.read_device(DEVICE_QUEUE as usize, |_, _, _| Ok(()));
        self.empty_at = self.empty_at.max(began);
        self.gate().sockets.as_mut()?.begin(open);
        Some(self.address)
    }

    /// The stream carries no more packets.
    fn stop(&mut self, key: StreamKey, watcher: Watcher<'_>) {
        self.follow_epoch(key, None);
        self.receiver.take_if(|it| *it == key);
        if self.sender.take_if(|it| *it == key).is_some() {
            self.queue.lock().iter().for_each(|it| watcher.unwatch(it));
        }
    }
}

fn count_of_transfer(packet: &[u8]) -> u64 {
    Headers::parse(Layer::Ip, packet).is_some_and(|it| it.is_of_transfer(MTU)).into()
}

impl Adapter for DeskTunnelAdapter {
    fn look_every(&self) -> Option<TimeDelta> {
        self.sender.map(|_| LOOK_EVERY)
    }

    fn carries(&self, stream: &StreamSettings) -> bool {
        stream.desk_tunnel.is_some()
    }

    fn add_stream(
        &mut self,
        key: StreamKey,
        peer: &PeerSettings,
        stream: &StreamSettings,
        watcher: Watcher<'_>,
    ) -> Result<(), Error> {
        let settings = stream.desk_tunnel.clone().expect("it carries no other");
        let side = if settings.crane == self.address { Side::Crane } else { Side::Desk };
        self.gate.get_or_insert_with(|| Gate::new(settings.clone(), side)).settings =
            settings.clone();
        if stream.direction == Direction::Send {
            self.sender.into_iter().for_each(|old| self.stop(old, watcher));
            self.queue.lock().iter().try_for_each(|it| watcher.watch_stream(it, key))?;
            self.sender = Some(key);
        } else {
            self.receiver.into_iter().for_each(|old| self.stop(old, watcher));
            self.receiver = Some(key);
        }
        // The protocols in the tunnel find their losses by themselves.
        let log = StreamLog::of_stream(&self.logger, peer, stream, Losses::Summarised);
        self.ledgers.insert(key, Ledger::new(log, None));
        Ok(())
    }

    /// It comes before the host can hear of the change, and an epoch's end may not.
    fn begin_spell(&mut self, _: PeerKey, _: Spell) {
        self.drop_held();
    }

    fn close_stream(&mut self, stream: &mut SendStream<'_>, watcher: Watcher<'_>) {
        self.feed(stream);
        self.stop(stream.key, watcher);
    }

    fn remove_stream(&mut self, key: StreamKey, watcher: Watcher<'_>) {
        self.stop(key, watcher);
        self.ledgers.remove(&key);
    }

    fn poll(&mut self, now: Time, waiting: &mut Vec<StreamKey>) {
        if self.held_until.take_if(|it| *it <= now).is_some() {
            self.drop_held();
        }
        waiting.extend(self.sender.filter(|_| !self.resets.is_empty()));
    }

    fn feed(&mut self, SendStream { key, empty_at, sink, .. }: &mut SendStream<'_>) {
        if self.sender != Some(*key) {
            return;
        }
        std::mem::take(&mut self.resets).iter().for_each(|it| _ = self.send(*key, sink, now(), it));
        self.empty_at = self.empty_at.max(empty_at.unwrap_or_default());
        self.read_device(BATCH, |own, sent_at, packet| own.send(*key, sink, sent_at, packet));
    }

    /// A device cannot count its packets unread.
    fn count(&mut self, stream: &mut SendStream<'_>) {
        self.feed(stream);
    }

    fn handle_unknown(&mut self, key: StreamKey, epoch: Epoch, numbers: Range<Seq>) {
        self.ledger(key).log.write_unknown(epoch, numbers);
    }

    fn handle_lost_after_end(&mut self, key: StreamKey, epoch: Epoch, numbers: Range<Seq>) {
        self.ledger(key).report(StreamEvent::LostAfterEnd(epoch, numbers));
    }

    fn handle_event(&mut self, key: StreamKey, event: Event<'_>) {
        match event {
            Event::Delivered(messages) => {
                for hawser_proto::Message { seq, payload, valid_until, .. } in messages.iter() {
                    self.deliver(key, Message { seq, valid_until }, payload);
                }
            }
            Event::Lost(numbers) => self.ledger(key).report(StreamEvent::lost(numbers)),
            Event::Corrected(correction) => self.ledger(key).correct(correction),
            Event::Connection(change) => {
                match change {
                    ConnectionEvent::NewEpoch(epoch) => self.follow_epoch(key, Some(epoch)),
                    ConnectionEvent::EpochEnded { .. } => self.follow_epoch(key, None),
                    _ => {}
                }
                self.ledger(key).report(StreamEvent::Connection(change));
            }
        }
    }

    fn flush(&mut self) {}

    fn note_checked(&mut self, key: StreamKey, checked: Checked) {
        self.ledger(key).note_checked(checked);
    }

    fn undelivered(&self, key: StreamKey) -> Option<Undelivered> {
        self.ledgers.get(&key).map(Ledger::undelivered)
    }

    fn maintain(&mut self, _: &mut Vec<StreamKey>) {
        self.refusals.maintain(now());
        self.ledgers.values_mut().for_each(Ledger::maintain);
    }

    fn failures(&self, key: StreamKey) -> Failures {
        self.ledgers[&key].failures
    }

    fn refused_without_stream(&self) -> u64 {
        self.refusals.total()
    }
}
