//! The UDP gateway. An application sends datagrams to a local port, and they come out of a UDP
//! socket at the other end. Losses and connection events go to the log and, if asked, into
//! [frames](frame).

mod egress;
mod feedback;
pub mod frame;
mod ingress;

use std::collections::VecDeque;
use std::io;

use hawser::config::{PeerSettings, StreamSettings};
use hawser::runtime::{Adapter, Luggage, PeerKey, SendStream, StreamKey, Watcher};
use hawser::stats::Failures;
use hawser::{Direction, Error};
use hawser_io::Poller;
use hawser_proto::{Event, Time, TimeDelta, Undelivered};
use rustc_hash::FxHashMap;

use self::egress::{Deliveries, Egress};
use self::ingress::Ingress;
use super::kept::KeptSockets;
use super::{cannot_open, gateway_of, log_ready};
use crate::log::{Logger, Losses, StreamLog};

/// With the time to the worker's next turn, this is about one tick of the protocol.
const COUNT_DISCARDED_EVERY: TimeDelta = TimeDelta::from_millis(15);

/// One worker's streams that have a `gateway`. Each has a socket of its own.
pub(crate) struct UdpAdapter {
    logger: Logger,
    kept: KeptSockets,
    senders: FxHashMap<StreamKey, Ingress>,
    /// The senders whose sockets drop their datagrams, each with the time to count them again.
    discarding: VecDeque<(Time, StreamKey)>,
    receivers: FxHashMap<StreamKey, Egress>,
    /// Reports the receivers whose sockets have notices from the kernel, by their tokens.
    notices: Poller,
    tokens: FxHashMap<u64, StreamKey>,
    last_token: u64,
    /// All receivers share one batch, so that it stays in the cache.
    batch: Deliveries,
    /// The receiver that has had events since its last flush. What is in the batch is its own.
    unflushed: Option<StreamKey>,
}

/// A peer's streams on their way to another worker.
type Packing = (Vec<(StreamKey, Ingress)>, Vec<(StreamKey, Egress)>);

impl UdpAdapter {
    pub fn new(logger: Logger, kept: KeptSockets) -> io::Result<Self> {
        let (senders, discarding, receivers, tokens, last_token, batch, unflushed) =
            Default::default();
        let notices = Poller::new()?;
        Ok(Self {
            logger,
            kept,
            senders,
            discarding,
            receivers,
            notices,
            tokens,
            last_token,
            batch,
            unflushed,
        })
    }

    fn sender(&mut self, key: StreamKey) -> &mut Ingress {
        self.senders.get_mut(&key).expect("it is a send stream")
    }
}

impl Adapter for UdpAdapter {
    fn start(&mut self, watcher: Watcher<'_>) -> io::Result<()> {
        watcher.watch_shared(&self.notices, 0)
    }

    fn carries(&self, stream: &StreamSettings) -> bool {
        stream.gateway.is_some_and(|gateway| gateway.two_way.is_none())
    }

    fn add_stream(
        &mut self,
        key: StreamKey,
        peer: &PeerSettings,
        stream: &StreamSettings,
        watcher: Watcher<'_>,
    ) -> Result<(), Error> {
        let gateway = gateway_of(peer, stream)?;
        let is_only_report = stream.direction == Direction::Receive && !gateway.framed;
        let losses = if is_only_report { Losses::Exact } else { Losses::Summarised };
        let log = StreamLog::of_stream(&self.logger, peer, stream, losses);
        let failed = |cause| cannot_open(peer, stream, gateway.address, cause);
        let address = match stream.direction {
            Direction::Send => {
                let ingress = Ingress::bind(gateway, &self.kept, log).map_err(failed)?;
                ingress.watch(key, watcher)?;
                self.senders.entry(key).or_insert(ingress).address()
            }
            Direction::Receive => {
                self.last_token += 1;
                let egress = Egress::open(gateway, log, &self.notices, self.last_token);
                self.receivers.insert(key, egress.map_err(failed)?);
                self.tokens.insert(self.last_token, key);
                gateway.address
            }
        };
        log_ready(&self.logger, peer, stream, address);
        Ok(())
    }

    fn can_move(&self, _: bool) -> bool {
        true
    }

    fn pack(&mut self, _: PeerKey, streams: &[StreamKey], watcher: Watcher<'_>) -> Luggage {
        let senders = Vec::from_iter(streams.iter().filter_map(|it| self.senders.remove_entry(it)));
        let receivers =
            Vec::from_iter(streams.iter().filter_map(|it| self.receivers.remove_entry(it)));
        senders.iter().for_each(|(_, ingress)| ingress.unwatch(watcher));
        receivers.iter().for_each(|(_, egress)| egress.unwatch(&self.notices));
        streams.iter().for_each(|&key| self.remove_stream(key, watcher));
        Box::<Packing>::new((senders, receivers))
    }

    fn unpack(&mut self, peer: PeerKey, luggage: Luggage, watcher: Watcher<'_>) {
        const ROOM: &str = "the kernel has room to watch it, since another worker has just stopped";
        let (senders, receivers) = *luggage.downcast::<Packing>().expect("it is this adapter's");
        for (old, ingress) in senders {
            ingress.watch(old.with_peer(peer), watcher).expect(ROOM);
            self.senders.insert(old.with_peer(peer), ingress);
        }
        for (old, mut egress) in receivers {
            self.last_token += 1;
            egress.watch(&self.notices, self.last_token).expect(ROOM);
            self.tokens.insert(self.last_token, old.with_peer(peer));
            self.receivers.insert(old.with_peer(peer), egress);
        }
    }

    fn close_stream(&mut self, stream: &mut SendStream<'_>, watcher: Watcher<'_>) {
        self.sender(stream.key).close(stream, watcher);
    }

    fn remove_stream(&mut self, key: StreamKey, watcher: Watcher<'_>) {
        self.senders.remove(&key).iter_mut().for_each(|ingress| ingress.release(watcher));
        self.receivers.remove(&key);
        self.tokens.retain(|_, other| *other != key);
        self.discarding.retain(|&(_, other)| other != key);
    }

    fn read(&mut self, _: u32, _: Option<Time>, _: &mut Vec<StreamKey>) {
        for token in self.notices.wait(Some(0)).unwrap_or_default() {
            let egress = self.tokens.get(token).and_then(|key| self.receivers.get_mut(key));
            egress.into_iter().for_each(Egress::read_notices);
        }
    }

    fn poll(&mut self, now: Time, waiting: &mut Vec<StreamKey>) {
        while let Some((_, key)) = self.discarding.pop_front_if(|(due, _)| *due <= now) {
            waiting.push(key);
        }
    }

    fn feed(&mut self, stream: &mut SendStream<'_>) {
        let (key, ingress) = (stream.key, self.sender(stream.key));
        ingress.feed(stream);
        if ingress.is_discarding() && self.discarding.iter().all(|&(_, other)| other != key) {
            self.discarding.push_back((hawser::now() + COUNT_DISCARDED_EVERY, key));
        }
    }

    fn count(&mut self, stream: &mut SendStream<'_>) {
        self.sender(stream.key).count(stream);
    }

    fn handle_event(&mut self, key: StreamKey, event: Event<'_>) {
        if self.unflushed != Some(key) {
            self.flush();
        }
        match (self.receivers.get_mut(&key), event) {
            (Some(egress), event) => {
                egress.put(event, &mut self.batch);
                self.unflushed = Some(key);
            }
            (None, Event::Connection(event)) => self.sender(key).notify(event),
            (None, event) => unreachable!("{event:?} is for a receive stream"),
        }
    }

    fn flush(&mut self) {
        if let Some(egress) = self.unflushed.take().and_then(|key| self.receivers.get_mut(&key)) {
            egress.flush(&mut self.batch);
        }
    }

    fn undelivered(&self, key: StreamKey) -> Option<Undelivered> {
        self.receivers.get(&key).map(Egress::undelivered)
    }

    fn maintain(&mut self, waiting: &mut Vec<StreamKey>) {
        let senders = self.senders.iter_mut();
        waiting.extend(senders.filter_map(|(&key, ingress)| ingress.maintain().then_some(key)));
        self.receivers.values_mut().for_each(|egress| egress.maintain(&self.notices));
    }

    fn failures(&self, key: StreamKey) -> Failures {
        self.senders
            .get(&key)
            .map_or_else(|| self.receivers[&key].failures(), |it| it.intake.failures)
    }
}
