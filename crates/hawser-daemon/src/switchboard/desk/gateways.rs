//! What is behind a desk's ports: UDP gateways, and the device of its tunnel.

use std::io;
use std::ops::Range;

use hawser::Error;
use hawser::config::{PeerSettings, StreamSettings};
use hawser::runtime::{Adapter, SendStream, StreamKey, Watcher};
use hawser::stats::Failures;
use hawser_proto::{Checked, Epoch, Event, Seq, Time, TimeDelta, Undelivered};

use crate::adapters::tunnel::DeskTunnelAdapter;
use crate::adapters::udp::UdpAdapter;

pub(crate) struct Gateways {
    pub udp: UdpAdapter,
    pub tunnel: Option<DeskTunnelAdapter>,
}

impl Gateways {
    fn of(&self, key: StreamKey) -> &dyn Adapter {
        self.tunnel.as_ref().filter(|it| it.has(key)).map_or(&self.udp, |it| it)
    }

    fn of_mut(&mut self, key: StreamKey) -> &mut dyn Adapter {
        self.tunnel.as_mut().filter(|it| it.has(key)).map_or(&mut self.udp, |it| it)
    }
}

impl Adapter for Gateways {
    fn start(&mut self, watcher: Watcher<'_>) -> io::Result<()> {
        self.udp.start(watcher)
    }

    fn look_every(&self) -> Option<TimeDelta> {
        self.tunnel.as_ref()?.look_every()
    }

    fn add_stream(
        &mut self,
        key: StreamKey,
        peer: &PeerSettings,
        stream: &StreamSettings,
        watcher: Watcher<'_>,
    ) -> Result<(), Error> {
        match self.tunnel.as_mut().filter(|it| it.carries(stream)) {
            Some(tunnel) => tunnel.add_stream(key, peer, stream, watcher),
            None => self.udp.add_stream(key, peer, stream, watcher),
        }
    }

    fn close_stream(&mut self, stream: &mut SendStream<'_>, watcher: Watcher<'_>) {
        self.of_mut(stream.key).close_stream(stream, watcher);
    }

    fn remove_stream(&mut self, key: StreamKey, watcher: Watcher<'_>) {
        self.of_mut(key).remove_stream(key, watcher);
    }

    fn read(&mut self, descriptor: u32, empty_at: Option<Time>, waiting: &mut Vec<StreamKey>) {
        self.udp.read(descriptor, empty_at, waiting);
    }

    fn poll(&mut self, now: Time, waiting: &mut Vec<StreamKey>) {
        self.udp.poll(now, waiting);
        self.tunnel.iter_mut().for_each(|it| it.poll(now, waiting));
    }

    fn prepare_to_wait(&mut self) -> bool {
        self.udp.prepare_to_wait()
    }

    fn feed(&mut self, stream: &mut SendStream<'_>) {
        self.of_mut(stream.key).feed(stream);
    }

    fn count(&mut self, stream: &mut SendStream<'_>) {
        self.of_mut(stream.key).count(stream);
    }

    fn handle_event(&mut self, key: StreamKey, event: Event<'_>) {
        self.of_mut(key).handle_event(key, event);
    }

    fn handle_lost_after_end(&mut self, key: StreamKey, epoch: Epoch, numbers: Range<Seq>) {
        self.of_mut(key).handle_lost_after_end(key, epoch, numbers);
    }

    fn handle_unknown(&mut self, key: StreamKey, epoch: Epoch, numbers: Range<Seq>) {
        self.of_mut(key).handle_unknown(key, epoch, numbers);
    }

    fn flush(&mut self) {
        self.udp.flush();
    }

    fn undelivered(&self, key: StreamKey) -> Option<Undelivered> {
        self.of(key).undelivered(key)
    }

    fn note_checked(&mut self, key: StreamKey, checked: Checked) {
        self.of_mut(key).note_checked(key, checked);
    }

    fn maintain(&mut self, waiting: &mut Vec<StreamKey>) {
        self.udp.maintain(waiting);
        self.tunnel.iter_mut().for_each(|it| it.maintain(waiting));
    }

    fn failures(&self, key: StreamKey) -> Failures {
        self.of(key).failures(key)
    }

    fn refused_without_stream(&self) -> u64 {
        self.tunnel.as_ref().map_or(0, Adapter::refused_without_stream)
    }
}
