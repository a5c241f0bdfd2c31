//! Rings in shared memory, for applications on this host that [attach](hawser::Endpoint::attach).
//!
//! | file | holds |
//! | --- | --- |
//! | this | a worker's streams, and what the sessions ask of it |
//! | `outflow` | a stream's events on their way to the application, and what the next one is told |
//! | `client` | what one application has been given, and what it has taken |
//! | `taken` | what applications have taken, for the corrections that come after their end |
//! | `ended` | the rings that are still read after their streams have ended |
//! | `inflow` | a send stream's messages |
//! | `lines` | which applications have sent something |
//! | `places` | how a session finds a stream's worker, and what it may ask |
//! | `server` | the socket, and who may have which stream |
//! | `session` | the thread that answers one application |
//! | `ahead` | the answers that it has got from the workers before they are asked for |
//! | `marks` | the files beside the socket, which outlast the service |
//!
//! A worker never waits for an application, and makes no system call on anything that one could block.

mod ahead;
mod client;
mod ended;
mod inflow;
mod lines;
mod marks;
mod outflow;
mod places;
mod server;
mod session;
mod taken;

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::sync::{Arc, mpsc};

use hawser::config::{PeerSettings, StreamSettings};
use hawser::ring::{PeerReaders, SpellReaders};
use hawser::runtime::backlog::StreamEvent;
use hawser::runtime::{Adapter, Bond, PeerKey, SendStream, Spell, StreamKey, Watcher};
use hawser::stats::Failures;
use hawser::{Direction, Error};
use hawser_io::{Poller, Waker};
use hawser_proto::{
    Checked, ConnectionEvent, Console, Epoch, Event, Footprint, Seq, Time, TimeDelta, Undelivered,
};
use rustc_hash::FxHashMap;

use self::inflow::Inflow;
use self::lines::Lines;
use self::outflow::Outflow;
use self::places::{Answer, Attachment, Command, Mailbox, Place, Places, Question};
pub(crate) use self::server::{RingServer, user_id};
use super::ledger::Ledger;
use crate::log::{Logger, Losses, StreamLog};

/// The token of the mailbox. Any other is the id of a session.
const MAILBOX: u64 = 0;

/// One worker's streams that have `ring = true`.
pub(crate) struct RingAdapter {
    logger: Logger,
    places: Places,
    readers: SpellReaders,
    peers: FxHashMap<PeerKey, PeerReaders>,
    mailbox: Arc<Mailbox>,
    commands: mpsc::Receiver<Command>,
    /// It has the mailbox and the lines' eventfds.
    poller: Poller,
    lines: Lines,
    streams: FxHashMap<StreamKey, Entry>,
    /// The streams that have had events since the last flush.
    unflushed: Vec<StreamKey>,
    /// The send streams that are to be fed although their bell has not rung.
    unfinished: Vec<StreamKey>,
    /// Those that have come from another worker, until their applications ring this one's bell.
    unbound: Vec<StreamKey>,
    /// The send streams that are closing.
    closing: Vec<StreamKey>,
    /// When the last turn began. What a bell tells of in this one was not waiting then.
    polled_at: Time,
    /// A message on its way from a ring to its stream.
    scratch: Vec<u8>,
}

struct Entry {
    place: Arc<Place>,
    outflow: Outflow,
    inflow: Option<Box<Inflow>>,
    /// What its counters had when they were last read.
    counted: Cell<Failures>,
}

impl RingAdapter {
    fn new(
        logger: Logger,
        places: Places,
        readers: SpellReaders,
        number: usize,
    ) -> io::Result<Self> {
        let ((sender, commands), poller) = (mpsc::channel(), Poller::new()?);
        let mailbox = Arc::new(Mailbox { number, commands: sender, waker: Waker::new()? });
        poller.add(&mailbox.waker, MAILBOX)?;
        let (lines, streams, unflushed, unfinished, unbound, polled_at, scratch) =
            Default::default();
        Ok(Self {
            logger,
            places,
            readers,
            peers: FxHashMap::default(),
            mailbox,
            commands,
            poller,
            lines,
            streams,
            unflushed,
            unfinished,
            unbound,
            closing: Vec::new(),
            polled_at,
            scratch,
        })
    }

    fn entry(&mut self, key: StreamKey) -> &mut Entry {
        self.streams.get_mut(&key).expect("the stream was added")
    }

    fn obey(&mut self, command: Command, waiting: &mut Vec<StreamKey>) {
        let (place, key, question, answer) = match command {
            Command::Ask { place, key, question, answer } => (place, key, question, answer),
            Command::Leave(session) => return self.lines.remove(session, &self.poller),
        };
        let Some(entry) = self.streams.get_mut(&key).filter(|it| Arc::ptr_eq(&it.place, &place))
        else {
            return drop(answer.try_send(Answer::Elsewhere));
        };
        let outcome = match (question, entry.outflow.holder(), &mut entry.inflow) {
            (Question::Attach(_), Some(holder), _) => Answer::Taken(holder.clone()),
            (Question::Attach(attachment), None, _) => {
                entry.inherit(&self.places);
                entry.attach(attachment)
            }
            (Question::Bind(id, bell), Some(holder), Some(_)) if holder.id == id => {
                waiting.push(key);
                let slot = self.lines.add(id, bell, key, &self.poller);
                slot.inspect(|&it| self.set_slot(key, Some(it)))
                    .map_or_else(Answer::Failed, Answer::Bound)
            }
            // What it has sent still goes.
            (Question::Detach(id), Some(holder), Some(inflow)) if holder.id == id => {
                waiting.push(key);
                return inflow.leave(answer);
            }
            (Question::Detach(id), Some(holder), None) if holder.id == id => {
                return self.detach(key);
            }
            (Question::Bind(..) | Question::Detach(_), ..) => return,
        };
        answer.try_send(outcome).ok();
    }

    fn set_slot(&mut self, key: StreamKey, slot: Option<u32>) {
        let Entry { outflow, inflow, .. } =
            self.streams.get_mut(&key).expect("the stream was added");
        if let Some((old, holder)) =
            inflow.as_mut().and_then(|it| it.set_slot(slot)).zip(outflow.holder())
        {
            self.lines.free(holder.id, old);
        }
    }

    fn detach(&mut self, key: StreamKey) {
        self.set_slot(key, None);
        let Entry { outflow, inflow, .. } = self.entry(key);
        outflow.detach();
        inflow.iter_mut().for_each(|it| it.detach());
    }

    /// Tells the applications of the send streams that this one replaces that it has an epoch.
    fn tell_predecessors(&self, key: StreamKey) {
        if self.closing.contains(&key) {
            return;
        }
        let closing = self.closing.iter().filter(|it| it.peer() == key.peer());
        for old in closing.map(|it| &self.streams[it]) {
            if old.place.name == self.streams[&key].place.name {
                old.inflow.iter().for_each(|it| it.note_replaced());
                old.outflow.alert();
            }
        }
    }

    /// Takes a stream out of this worker, with its application.
    fn take_out(&mut self, key: StreamKey) -> Entry {
        self.set_slot(key, None);
        [&mut self.unfinished, &mut self.unbound, &mut self.closing]
            .into_iter()
            .for_each(|it| it.retain(|other| *other != key));
        self.streams.remove(&key).expect("the stream was added")
    }

    /// Returns whether messages are left. Unless it `reads` them, they only get their numbers.
    fn take_in(&mut self, stream: &mut SendStream<'_>, reads: bool) -> bool {
        let Entry { outflow, inflow, .. } =
            self.streams.get_mut(&stream.key).expect("the stream was added");
        let inflow = inflow.as_mut().expect("it is a send stream");
        let is_whole = inflow.feed(&mut stream.sink, reads.then_some(&mut self.scratch), outflow);
        outflow.flush();
        let has_more = is_whole && inflow.has_more();
        if !is_whole || (inflow.is_leaving() && !has_more) {
            self.detach(stream.key);
        }
        has_more
    }
}

impl Adapter for RingAdapter {
    fn start(&mut self, watcher: Watcher<'_>) -> io::Result<()> {
        watcher.watch_shared(&self.poller, 0)
    }

    fn carries(&self, stream: &StreamSettings) -> bool {
        stream.ring.is_some()
    }

    fn add_peer(&mut self, key: PeerKey, peer: &PeerSettings, _: Watcher<'_>) -> Result<(), Error> {
        self.peers.insert(key, self.readers.add_peer(&peer.name));
        Ok(())
    }

    fn begin_spell(&mut self, key: PeerKey, spell: Spell) {
        self.peers[&key].begin(spell);
    }

    fn remove_peer(&mut self, key: PeerKey) {
        self.peers.remove(&key);
    }

    fn add_stream(
        &mut self,
        key: StreamKey,
        peer: &PeerSettings,
        stream: &StreamSettings,
        _: Watcher<'_>,
    ) -> Result<(), Error> {
        // If a reader dies or none comes, only the log has the numbers.
        let losses =
            if stream.direction == Direction::Send { Losses::Summarised } else { Losses::Exact };
        let log = StreamLog::of_stream(&self.logger, peer, stream, losses);
        let (outflow, inflow) = match stream.direction {
            Direction::Send => (Outflow::of_send_stream(), Some(Inflow::new(log).into())),
            Direction::Receive => (Outflow::of_receive_stream(Ledger::new(log, None)), None),
        };
        let (name, location) =
            ((peer.name.clone(), stream.name.clone()), Some((self.mailbox.clone(), key)));
        let place = Arc::new(Place {
            name,
            stream: stream.clone(),
            rate: peer.config.paths.iter().map(|it| it.rate).max().unwrap_or_default(),
            location: location.into(),
            inherited: Default::default(),
        });
        self.places.add(place.clone());
        self.streams.insert(key, Entry { place, outflow, inflow, counted: Cell::default() });
        Ok(())
    }

    fn close_stream(&mut self, stream: &mut SendStream<'_>, _: Watcher<'_>) {
        let entry = self.streams.get_mut(&stream.key).expect("the stream was added");
        self.places.remove(&entry.place);
        entry.inflow.iter_mut().for_each(|it| it.close());
        self.closing.push(stream.key);
        while self.take_in(stream, true) {}
    }

    fn numbered(&self, key: StreamKey) -> Option<Seq> {
        self.streams[&key].inflow.as_ref()?.numbered
    }

    fn close_receiver(&mut self, key: StreamKey) {
        self.entry(key).outflow.note_closing();
    }

    fn remove_stream(&mut self, key: StreamKey, _: Watcher<'_>) {
        if let Some(entry) = self.streams.get_mut(&key) {
            self.places.remove(&entry.place);
            entry.outflow.close();
            if entry.inflow.is_none() {
                entry.inherit(&self.places);
                if let Some(unread) = entry.outflow.take_unread() {
                    self.places.keep_unread(&entry.place.name, unread);
                }
                let outflow = std::mem::replace(&mut entry.outflow, Outflow::of_send_stream());
                self.places.follow_ended(entry.place.clone(), outflow, entry.counted.get());
            }
            self.detach(key);
            self.take_out(key);
        }
    }

    fn read(&mut self, _: u32, _: Option<Time>, waiting: &mut Vec<StreamKey>) {
        let mut has_mail = false;
        for token in self.poller.wait(Some(0)).unwrap_or_default() {
            has_mail |= *token == MAILBOX;
            self.lines.note_ring(*token, self.polled_at);
        }
        if has_mail {
            self.mailbox.waker.clear();
            Vec::from_iter(self.commands.try_iter())
                .into_iter()
                .for_each(|it| self.obey(it, waiting));
        }
    }

    fn poll(&mut self, now: Time, waiting: &mut Vec<StreamKey>) {
        self.lines.poll(now, |key| {
            let inflow = self.streams.get_mut(&key).and_then(|it| it.inflow.as_mut());
            inflow.into_iter().for_each(|it| it.note_messages(self.polled_at));
            waiting.push(key);
        });
        waiting.append(&mut self.unfinished);
        self.unbound.retain(|key| {
            let has_news = self.streams[key].inflow.as_ref().and_then(|it| it.look_if_unbound());
            waiting.extend(has_news.filter(|&it| it).map(|_| key));
            has_news.is_some()
        });
        self.polled_at = now;
    }

    fn prepare_to_wait(&mut self) -> bool {
        self.unfinished.is_empty() && self.lines.arm()
    }

    fn feed(&mut self, stream: &mut SendStream<'_>) {
        let reads = !stream.sink.is_paused(self.polled_at);
        if self.take_in(stream, reads) {
            self.unfinished.push(stream.key);
        }
    }

    fn count(&mut self, stream: &mut SendStream<'_>) {
        self.take_in(stream, false);
    }

    fn note_earlier_ends(&mut self, key: StreamKey, ends: &[(Epoch, Seq)]) {
        self.entry(key).outflow.set_earlier_ends(ends);
    }

    fn handle_unknown(&mut self, key: StreamKey, epoch: Epoch, numbers: Range<Seq>) {
        self.entry(key).outflow.log_unknown(epoch, numbers);
    }

    fn handle_lost_after_end(&mut self, key: StreamKey, epoch: Epoch, numbers: Range<Seq>) {
        self.entry(key).outflow.report(StreamEvent::LostAfterEnd(epoch, numbers));
    }

    fn handle_event(&mut self, key: StreamKey, event: Event<'_>) {
        if let Event::Connection(ConnectionEvent::NewEpoch(_)) = event {
            self.tell_predecessors(key);
        }
        let Entry { outflow, inflow, .. } = self.entry(key);
        match (inflow, event) {
            (None, event) => outflow.put(event),
            (Some(inflow), Event::Connection(event)) => {
                inflow.notify(event);
                outflow.tell(StreamEvent::Connection(event));
            }
            (Some(_), event) => unreachable!("{event:?} is for a receive stream"),
        }
        if self.unflushed.last() != Some(&key) {
            self.unflushed.push(key);
        }
    }

    fn note_footprint(&self, key: StreamKey, footprint: &mut Footprint) {
        if let Some((key, entry)) = self.streams.get_key_value(&key) {
            footprint.add(key);
            footprint.add(&entry.inflow);
            entry.outflow.note_footprint(footprint);
        }
    }

    fn handle_controller(&mut self, key: StreamKey, console: Console, name: &str) {
        self.entry(key).outflow.name_next_controller(name);
        self.handle_event(key, Event::Connection(ConnectionEvent::Controller(Some(console))));
    }

    fn set_terms(&mut self, key: StreamKey, bond: Bond, deadline: Option<TimeDelta>) {
        self.entry(key).outflow.set_terms(bond, deadline);
    }

    fn settle(&mut self, key: StreamKey, now: Time) {
        self.entry(key).outflow.settle(now);
    }

    fn may_flush_later(&self) -> bool {
        true
    }

    fn flush(&mut self) {
        for key in self.unflushed.drain(..) {
            self.streams.get_mut(&key).into_iter().for_each(|entry| entry.outflow.flush());
        }
    }

    fn note_checked(&mut self, key: StreamKey, checked: Checked) {
        self.entry(key).outflow.note_checked(checked);
    }

    fn undelivered(&self, key: StreamKey) -> Option<Undelivered> {
        self.streams.get(&key)?.outflow.undelivered()
    }

    fn maintain(&mut self, _: &mut Vec<StreamKey>) {
        self.places.offer_left(|place, runs| {
            let key = place.location.lock().as_ref().map(|it| it.1);
            let own = key.and_then(|it| self.streams.get_mut(&it));
            let Some(entry) = own.filter(|it| Arc::ptr_eq(&it.place, place) && it.inflow.is_none())
            else {
                return false;
            };
            runs.iter()
                .cloned()
                .for_each(|it| entry.outflow.tell(StreamEvent::LostAfterEnd(it.0, it.1)));
            true
        });
        for Entry { outflow, inflow, .. } in self.streams.values_mut() {
            outflow.maintain(self.polled_at);
            inflow.iter_mut().for_each(|it| it.intake.maintain());
        }
    }

    fn failures(&self, key: StreamKey) -> Failures {
        let Entry { place, outflow, inflow, counted } = &self.streams[&key];
        let receiving = || place.with_inherited(outflow.failures());
        counted.set(inflow.as_ref().map_or_else(receiving, |it| it.failures()));
        counted.get()
    }
}

impl Drop for RingAdapter {
    fn drop(&mut self) {
        self.places.finish_ended();
    }
}

impl Entry {
    fn inherit(&mut self, places: &Places) {
        if let Some(unread) = places.take_unread(&self.place.name) {
            self.outflow.inherit(unread);
        }
    }

    fn attach(&mut self, attachment: Attachment) -> Answer {
        let next = self.inflow.as_mut().and_then(|it| it.attach(&attachment.memory));
        self.outflow.attach(attachment, next);
        Answer::Attached
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        *self.place.location.lock() = None;
    }
}
