//! Gives the host a [copy](super::super::copy) of what the desk gets from its crane directly, for the watchers.
//!
//! The driver waits for none of it. It is sent in a later turn, and what does not fit is dropped: the host numbers it by the
//! crane's count.

use hawser::now;
use hawser::runtime::packed::Packed;
use hawser::runtime::{Sink, StreamKey};
use hawser_proto::{Count, Epoch, Event, NameHash, Seq, Time, TimeDelta, Upstream};

use super::super::NOBODY;
use super::super::copy::Head;
use super::super::queue::add_correction;
use super::port::Port;

const MOST_WAITING: usize = 1 << 20;
/// A message waits so long for its epoch's count.
const COUNTED_WITHIN: TimeDelta = TimeDelta::from_millis(100);

/// That for one host.
#[derive(Default)]
pub(super) struct Copier {
    pub stream: Option<StreamKey>,
    /// What the host has last asked for. See [`HostNote::copy`](super::super::note::HostNote::copy).
    pub asked: Option<u32>,
    waiting: Packed<Label>,
    /// Only buffers.
    spare: (Packed<Label>, Vec<u8>),
    /// The stream's epochs have an origin, so its receiver heeds the `upstream`.
    is_renewed: bool,
    upstream: Upstream,
    /// When it was last given a message.
    last_at: Time,
}

#[derive(Clone, Copy)]
struct Label {
    name: NameHash,
    epoch: Epoch,
    /// The place of that epoch, if it was known.
    first: Option<Count>,
    seq: Seq,
    sent_at: Time,
    queued_at: Time,
}

impl Copier {
    pub fn new(stream: Option<StreamKey>, asked: Option<u32>) -> Self {
        Self { stream, asked, ..Self::default() }
    }

    /// Takes an event of the epoch that a port shows. Returns the stream to feed, if that is news.
    pub fn note(&mut self, port: &Port, event: &Event<'_>) -> Option<StreamKey> {
        let (epoch, first) = port.place().filter(|_| port.settings.desk_tunnel.is_none())?;
        let was_empty = self.waiting.is_empty();
        match *event {
            Event::Delivered(messages)
                if self.asked.is_some() && self.waiting.size() < MOST_WAITING =>
            {
                (self.last_at, self.upstream.unchecked_since) =
                    (now(), self.upstream.unchecked_since.or(port.unchecked_since()));
                for hawser_proto::Message { seq, payload, sent_at, .. } in messages.iter() {
                    let label = Label {
                        name: port.name,
                        epoch,
                        first,
                        seq,
                        sent_at,
                        queued_at: self.last_at,
                    };
                    self.waiting.push(label, |out| out.extend_from_slice(payload));
                }
            }
            Event::Corrected(correction) => add_correction(&mut self.upstream, correction),
            _ => return None,
        }
        self.stream.filter(|_| was_empty)
    }

    /// The desk leaves its crane's epochs, so nothing more will be checked. The copy's epoch ends too, and the host names
    /// those messages as late. A correction would also reach the next crane's watchers. Returns the stream to feed for that.
    pub fn leave(&mut self) -> Option<StreamKey> {
        if self.upstream == Upstream::default() {
            return None;
        }
        self.waiting.clear();
        (self.is_renewed, self.upstream) = Default::default();
        self.stream
    }

    /// The corrections of an epoch are not for the next. Returns the stream to feed, if it is this one's.
    pub fn end_epoch(&mut self, stream: StreamKey) -> Option<StreamKey> {
        self.stream.filter(|&it| it == stream).inspect(|_| self.upstream = Upstream::default())
    }

    /// Whether to feed its stream although no message has come.
    pub fn has_news(&self) -> bool {
        !self.waiting.is_empty() || self.upstream.unchecked_since.is_some()
    }

    /// `ports` are those that show the drive.
    pub fn feed<'a>(&mut self, sink: &mut Sink<'_>, ports: impl Iterator<Item = &'a Port> + Clone) {
        let now = now();
        if !std::mem::replace(&mut self.is_renewed, true) {
            sink.renew(now, NOBODY);
        }
        let (batch, message) = &mut self.spare;
        batch.clear();
        std::mem::swap(batch, &mut self.waiting);
        for (label @ Label { name, epoch, seq, sent_at, queued_at, .. }, bytes) in batch.iter() {
            let told = || ports.clone().filter_map(Port::place).find(|it| it.0 == epoch)?.1;
            if let Some(first) = label.first.or_else(told) {
                message.clear();
                Head { crane: epoch.origin(), name, place: first.after(seq.0) }.write(message);
                message.extend_from_slice(bytes);
                sink.send_queued(now, sent_at, queued_at, message).ok();
            } else if now - queued_at < COUNTED_WITHIN {
                self.waiting.push(label, |out| out.extend_from_slice(bytes));
            }
        }
        let since = ports.filter_map(Port::unchecked_since).min();
        self.upstream.unchecked_since = since.filter(|&it| it <= self.last_at);
        sink.set_upstream(now, self.upstream);
    }

    /// Returns its stream, if messages wait for a count that has now come.
    pub fn note_count(&self) -> Option<StreamKey> {
        self.stream.filter(|_| !self.waiting.is_empty())
    }
}
