//! One fixed port of a desk, and the epoch that its application is given.

use std::ops::Range;

use hawser::config::{Rtp, StreamSettings};
use hawser::runtime::{Adapter, StreamKey};
use hawser::{Direction, now};
use hawser_proto::{
    Checked, ConnectionEvent, Correction, Count, Epoch, Event, NameHash, Seq, Time,
};

use super::super::account::Sight;
use super::blame::Blame;
use super::count::Ended;
use crate::diagnosis::{Fault, icmp_cause};

pub(super) struct Port {
    /// Those of the stream that has opened it.
    pub settings: StreamSettings,
    pub name: NameHash,
    /// What its gateway knows it by.
    pub key: StreamKey,
    /// Its stream at each host, or the direct one while that [holds](super::OwnDrive::hold) it. It closes with the last.
    pub streams: Vec<StreamKey>,
    /// Its stream in a direct drive.
    pub direct: Option<StreamKey>,
    pub stage: Stage,
    pub shown: Option<Shown>,
    pub empty_at: Option<Time>,
    /// When its application was last given a message.
    pub heard_at: Time,
    /// Its application was last told that the link is up.
    says_up: bool,
    pub blame: Blame,
    pub ended: Ended,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Open,
    /// Its last stream is closing, and the desk's crane goes with that. It has no socket, and stays only to report the end.
    Closing,
    /// It too stays only for that, but its end changes nothing else. Another port may have its name.
    Replaced,
}

pub(super) struct Shown {
    pub stream: StreamKey,
    epoch: Epoch,
    /// The host, or the crane behind it, is not heard.
    pub is_down: bool,
    /// Only what was written from then on is sent. There is none once the desk has left the epoch.
    pub takes_from: Option<Time>,
    pub unchecked_since: Option<Time>,
    /// The place of its number 0 in the crane's count, once that has been told.
    first: Option<Count>,
    /// The numbers below this have been reported, but for the gaps of an unordered stream.
    next: Seq,
    gaps: Vec<Range<Seq>>,
}

impl Port {
    pub fn new(settings: StreamSettings, key: StreamKey, stream: StreamKey) -> Self {
        Self {
            name: NameHash::of(&settings.name),
            settings,
            key,
            streams: vec![stream],
            direct: None,
            stage: Stage::Open,
            shown: None,
            empty_at: None,
            heard_at: Time::default(),
            says_up: false,
            blame: Blame::new(stream),
            ended: Ended::default(),
        }
    }

    pub fn has_name(&self, name: &str) -> bool {
        self.stage != Stage::Replaced && self.settings.name == name
    }

    /// Whether it has one of the crane's streams that a watcher gets too.
    pub fn is_for_watchers(&self) -> bool {
        self.settings.direction == Direction::Receive && self.settings.desk_tunnel.is_none()
    }

    /// There is none unless it brings one of the crane's streams to a player.
    pub fn sight(&self, gateways: &impl Adapter) -> Option<Sight<'_>> {
        let StreamSettings { ref name, deadline, rtp, silent_after, .. } = self.settings;
        (self.is_for_watchers() && rtp != Some(Rtp::Control)).then(|| {
            let failures = gateways.failures(self.key);
            let fault = match self.shown.as_ref().is_some_and(|it| !it.is_down) {
                false => Some(Fault::Down),
                true if failures.is_silent => Some(Fault::Silent),
                true => failures.icmp_error.map(|it| icmp_cause(it).0),
            };
            let (is_open, heard_at) = (self.shown.is_some(), silent_after.map(|_| self.heard_at));
            Sight { name, deadline, is_open, fault, heard_at, is_idle: true }
        })
    }

    /// Call it while the desk waits for a host. No epoch could tell its application so.
    pub fn tell_link_down(&mut self, gateways: &mut impl Adapter) {
        if self.shown.is_none() && std::mem::take(&mut self.says_up) {
            gateways.handle_event(self.key, Event::Connection(ConnectionEvent::LinkDown));
            gateways.flush();
        }
    }

    pub fn has(&self, stream: StreamKey) -> bool {
        self.streams.contains(&stream) || self.direct == Some(stream)
    }

    /// The epoch that it shows, and the place of that in the crane's count.
    pub fn place(&self) -> Option<(Epoch, Option<Count>)> {
        self.shown.as_ref().map(|it| (it.epoch, it.first))
    }

    pub fn unchecked_since(&self) -> Option<Time> {
        self.shown.as_ref()?.unchecked_since
    }

    pub fn shows(&self, stream: StreamKey) -> bool {
        self.shown.as_ref().is_some_and(|it| it.stream == stream)
    }

    /// Call it when a stream that has left it is removed, since its key may be used again.
    pub fn forget(&mut self, stream: StreamKey, gateways: &impl Adapter) {
        self.direct.take_if(|it| *it == stream);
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
            first: None,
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
            self.says_up = !shown.is_down;
        }
        match &mut event {
            Event::Delivered(messages) => {
                shown.count(messages.numbers());
                self.heard_at = now();
            }
            Event::Lost(numbers) => shown.count(numbers.clone()),
            Event::Connection(ConnectionEvent::EpochEnded { next, confirmed, .. }) => {
                shown.next = *next;
                // Only the host has confirmed them, and not the crane.
                if self.settings.direction == Direction::Send && self.direct != Some(shown.stream) {
                    *confirmed = Seq(0);
                }
                self.take_received();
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
        self.ended.add(shown.epoch, shown.next, shown.first);
        self.ended.save();
        Some(shown)
    }

    /// Takes the place of the shown epoch in the crane's count.
    pub fn set_first(&mut self, first: Count, gateways: &mut impl Adapter) {
        if self.shown.as_mut().is_some_and(|it| it.first.replace(first).is_none()) {
            if let Some((epoch, numbers)) = self.ended.lost_before(first) {
                gateways.handle_lost_after_end(self.key, epoch, numbers);
            }
            self.ended.save();
        }
    }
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
