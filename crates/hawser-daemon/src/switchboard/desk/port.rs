//! One fixed port of a desk, and the epoch that its application is given.

use std::collections::VecDeque;
use std::ops::Range;

use hawser::config::{Rtp, StreamSettings};
use hawser::runtime::{Adapter, StreamKey};
use hawser::{Direction, now};
use hawser_proto::{Checked, ConnectionEvent, Correction, Epoch, Event, Seq, Time};

use super::blame::Blame;

/// A host that was out of reach may tell an epoch's last numbers only after further changes.
const MOST_LEFT: usize = 256;

pub(super) struct Port {
    /// Those of the stream that has opened it.
    pub settings: StreamSettings,
    /// What its gateway knows it by.
    pub key: StreamKey,
    /// Its stream at each host. It closes with the last.
    pub streams: Vec<StreamKey>,
    /// That one is closing. The port has no socket, and stays only to report the end.
    pub is_closing: bool,
    pub shown: Option<Shown>,
    pub empty_at: Option<Time>,
    pub blame: Blame,
    /// The latest epochs that it has ended itself, each with the next number that it gave.
    left: VecDeque<(Epoch, Seq)>,
}

pub(super) struct Shown {
    pub stream: StreamKey,
    epoch: Epoch,
    /// The host, or the crane behind it, is not heard.
    is_down: bool,
    /// Only what was written from then on is sent. There is none once the desk has left the epoch.
    pub takes_from: Option<Time>,
    pub unchecked_since: Option<Time>,
    /// The numbers below this have been reported, but for the gaps of an unordered stream.
    next: Seq,
    gaps: Vec<Range<Seq>>,
}

impl Port {
    pub fn new(settings: StreamSettings, key: StreamKey, stream: StreamKey) -> Self {
        Self {
            settings,
            key,
            streams: vec![stream],
            is_closing: false,
            shown: None,
            empty_at: None,
            blame: Blame::new(stream),
            left: VecDeque::new(),
        }
    }

    pub fn shows(&self, stream: StreamKey) -> bool {
        self.shown.as_ref().is_some_and(|it| it.stream == stream)
    }

    /// Call it when a stream that has left it is removed, since its key may be used again.
    pub fn forget(&mut self, stream: StreamKey, gateways: &impl Adapter) {
        self.blame.forget(stream, self.streams[0], gateways.failures(self.key));
    }

    /// The stream to feed with its datagrams, which refuses them unless it is shown.
    pub fn feeds(&self) -> StreamKey {
        self.shown.as_ref().map_or(self.streams[0], |it| it.stream)
    }

    /// Call it before the epoch's first event is passed.
    pub fn show(&mut self, stream: StreamKey, epoch: Epoch) {
        let (takes_from, unchecked_since) = (Some(now()), Some(now()));
        self.shown = Some(Shown {
            stream,
            epoch,
            is_down: false,
            takes_from,
            unchecked_since,
            next: Seq(0),
            gaps: Vec::new(),
        });
    }

    /// Gives the application an event of the epoch that is shown.
    pub fn pass(&mut self, mut event: Event<'_>, gateways: &mut impl Adapter) {
        let Some(shown) = &mut self.shown else { return };
        if let Event::Connection(it @ (ConnectionEvent::LinkDown | ConnectionEvent::LinkUp)) = event
        {
            shown.is_down = it == ConnectionEvent::LinkDown;
        }
        match &mut event {
            Event::Delivered(messages) => shown.count(messages.numbers()),
            Event::Lost(numbers) => shown.count(numbers.clone()),
            Event::Connection(ConnectionEvent::EpochEnded { confirmed, .. }) => {
                // Only the host has confirmed them, and not the crane.
                if self.settings.direction == Direction::Send {
                    *confirmed = Seq(0);
                }
                self.shown = None;
            }
            _ => {}
        }
        gateways.handle_event(self.key, event);
    }

    /// Stops the epoch at once. A receiver cannot wait for its end, since that host may be dead. A sender's end follows
    /// when its stream is renewed.
    pub fn leave(&mut self, gateways: &mut impl Adapter) {
        let Some(shown) = &mut self.shown else { return };
        shown.takes_from = None;
        if let Some(Shown { epoch, unchecked_since, next, gaps, .. }) = self.take_received() {
            let end = ConnectionEvent::EpochEnded { epoch, next, confirmed: next, clean: false };
            let doubt = unchecked_since.map(Correction::of_all).map(Event::Corrected);
            let events =
                gaps.into_iter().map(Event::Lost).chain(doubt).chain([Event::Connection(end)]);
            events.for_each(|event| gateways.handle_event(self.key, event));
            gateways.note_checked(
                self.key,
                Checked { epoch, until: now(), next, abandoned_until: Time::default() },
            );
        }
    }

    fn take_received(&mut self) -> Option<Shown> {
        let shown = self.shown.take_if(|_| self.settings.direction == Direction::Receive)?;
        self.left.truncate(MOST_LEFT - 1);
        self.left.push_front((shown.epoch, shown.next));
        Some(shown)
    }

    /// Extends the `numbers` that a stream has lost after its own end of an epoch back to the port's end.
    pub fn after_end(&self, epoch: Epoch, numbers: Range<Seq>) -> Range<Seq> {
        self.left.iter().find(|it| it.0 == epoch).map_or(numbers.start, |it| it.1)..numbers.end
    }
}

/// Whether none of a crane's streams reaches its application at the desk, or one that should never be idle is.
pub(super) fn get_nothing(ports: &[Port], gateways: &impl Adapter) -> bool {
    let is_for_player = |it: &&Port| {
        it.settings.direction == Direction::Receive && it.settings.rtp != Some(Rtp::Control)
    };
    let ports = ports.iter().filter(is_for_player);
    let works = |port: &Port| {
        port.shown.as_ref().is_some_and(|it| !it.is_down)
            && gateways.failures(port.key).icmp_error.is_none()
    };
    ports.clone().map(works).max() == Some(false)
        || ports.clone().any(|it| gateways.failures(it.key).is_silent)
}

impl Shown {
    fn count(&mut self, numbers: Range<Seq>) {
        if numbers.start >= self.next {
            self.gaps.extend(Some(self.next..numbers.start).filter(|it| !it.is_empty()));
            self.next = numbers.end;
        } else if let Some(index) = self.gaps.iter().position(|it| it.contains(&numbers.start)) {
            let Range { start, end } = self.gaps[index];
            let rest = [start..numbers.start, numbers.end..end];
            self.gaps.splice(index..=index, rest.into_iter().filter(|it| !it.is_empty()));
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser::runtime::backlog::only;

    use super::*;

    #[test]
    fn the_losses_after_an_end_begin_where_the_desk_has_left_the_epoch() {
        let key = StreamKey::default();
        let mut port = Port::new(StreamSettings::new("video", Direction::Receive), key, key);
        for (epoch, next) in [(1, 91), (2, 5)] {
            port.show(key, Epoch(epoch));
            port.shown.as_mut().unwrap().count(Seq(0)..Seq(next));
            port.take_received();
        }
        for (epoch, first) in [(1, 91), (2, 5), (3, 116)] {
            assert_eq!(port.after_end(Epoch(epoch), Seq(116)..Seq(121)), Seq(first)..Seq(121));
        }
    }

    #[test]
    fn the_gaps_of_an_unordered_stream_are_known_when_the_desk_leaves_it() {
        let key = StreamKey::default();
        let mut port = Port::new(StreamSettings::new("video", Direction::Receive), key, key);
        port.show(key, Epoch(1));
        let shown = port.shown.as_mut().unwrap();
        for (start, end) in [(0, 1), (6, 7), (9, 10), (4, 5), (1, 3), (7, 9)] {
            shown.count(Seq(start)..Seq(end));
        }
        assert_eq!((shown.next, &shown.gaps[..]), (Seq(10), &[only(Seq(3)), only(Seq(5))][..]));
    }
}
