//! Rings in shared memory, for applications on this host that [attach](hawser::Endpoint::attach).
//!
//! | file | holds |
//! | --- | --- |
//! | this | a worker's streams, and what the sessions ask of it |
//! | `outflow` | a stream's events on their way to the application, and what the next one is told |
//! | `client` | what one application has been given, and what it has taken |
//! | `inflow` | a send stream's messages |
//! | `server` | the socket, and who may have which stream |
//! | `session` | the thread that answers one application |
//!
//! A worker never waits for an application, and makes no system call on anything that one could block.

mod client;
mod inflow;
mod outflow;
mod server;
mod session;

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, mpsc};

use hawser::config::{PeerSettings, StreamSettings};
use hawser::ring::socket::ListedStream;
use hawser::ring::{Bell, MOST_SLOTS, Sleeper, StreamMemory};
use hawser::runtime::backlog::StreamEvent;
use hawser::runtime::{Adapter, PeerKey, SendStream, StreamKey, Watcher};
use hawser::stats::Failures;
use hawser::{Direction, Error};
use hawser_io::{Poller, Waker};
use hawser_proto::{ConnectionEvent, Console, Event, Role, Time, Undelivered};
use rustc_hash::FxHashMap;
use rustix::event::epoll;
use slab::Slab;

use self::inflow::Inflow;
use self::outflow::Outflow;
use self::server::{Place, Places};
pub(crate) use self::server::{RingServer, user_id};
use self::session::Session;
use super::ledger::Ledger;
use crate::log::{Logger, Losses, StreamLog};

/// The token of the mailbox. Any other is the id of a session.
const MAILBOX: u64 = 0;

/// One worker's streams that have `ring = true`.
pub(crate) struct RingAdapter {
    logger: Logger,
    places: Places,
    mailbox: Arc<Mailbox>,
    commands: mpsc::Receiver<Command>,
    /// It has the mailbox and the lines' eventfds.
    poller: Poller,
    /// By the id of their session.
    lines: FxHashMap<u64, Line>,
    streams: FxHashMap<StreamKey, Entry>,
    /// At a crane, the controller that its streams were last told of.
    controllers: FxHashMap<PeerKey, Option<Console>>,
    /// The streams that have had events since the last flush.
    unflushed: Vec<StreamKey>,
    /// The send streams that are to be fed although their bell has not rung.
    unfinished: Vec<StreamKey>,
    /// When the last turn began. What a bell tells of in this one was not waiting then.
    polled_at: Time,
    /// A message on its way from a ring to its stream.
    scratch: Vec<u8>,
}

struct Entry {
    name: (String, String),
    /// Its key may be another stream's later, but this is not.
    serial: u64,
    is_at_crane: bool,
    outflow: Outflow,
    inflow: Option<Box<Inflow>>,
}

/// How the sessions reach one worker.
struct Mailbox {
    number: usize,
    commands: mpsc::Sender<Command>,
    waker: Waker,
}

enum Command {
    Attach(Place, Attachment, Option<Arc<WorkerBell>>, mpsc::SyncSender<Answer>),
    /// From the session with this id. The channel closes once the worker has let go of the memory.
    Detach(Place, u64, mpsc::SyncSender<Answer>),
    /// That session has ended.
    Leave(u64),
}

enum Answer {
    /// With a send stream's slot in the worker's bell.
    Attached(u32),
    Taken(Arc<Session>),
    Failed(io::Error),
}

/// One application's hold on one stream.
struct Attachment {
    session: Arc<Session>,
    /// In the session's bell.
    slot: u32,
    memory: StreamMemory,
}

/// What one application rings when it has sent on any of one worker's streams.
struct WorkerBell {
    bell: Bell,
    /// The application could make it block, so the worker neither reads nor writes it, but only hears of each write.
    waker: OwnedFd,
}

struct Line {
    bell: Arc<WorkerBell>,
    /// It never shrinks, so that no bit is left set.
    slots: Slab<StreamKey>,
}

impl RingAdapter {
    fn new(logger: Logger, places: Places, number: usize) -> io::Result<Self> {
        let ((sender, commands), poller) = (mpsc::channel(), Poller::new()?);
        let mailbox = Arc::new(Mailbox { number, commands: sender, waker: Waker::new()? });
        poller.add(&mailbox.waker, MAILBOX)?;
        let (lines, streams, controllers, unflushed, unfinished, polled_at, scratch) =
            Default::default();
        Ok(Self {
            logger,
            places,
            mailbox,
            commands,
            poller,
            lines,
            streams,
            controllers,
            unflushed,
            unfinished,
            polled_at,
            scratch,
        })
    }

    fn entry(&mut self, key: StreamKey) -> &mut Entry {
        self.streams.get_mut(&key).expect("the stream was added")
    }

    fn obey(&mut self, command: Command, waiting: &mut Vec<StreamKey>) {
        match command {
            Command::Attach(place, attachment, bell, answer) => {
                answer
                    .try_send(self.attach(&place, attachment, bell).unwrap_or_else(Answer::Failed))
                    .ok();
            }
            Command::Detach(Place { key, serial, .. }, session, done) => {
                let is_its = |it: &&mut Entry| {
                    it.serial == serial && it.outflow.holder().is_some_and(|it| it.id == session)
                };
                match self.streams.get_mut(&key).filter(is_its) {
                    // What it has sent still goes.
                    Some(Entry { inflow: Some(inflow), .. }) => {
                        inflow.leave(done);
                        waiting.push(key);
                    }
                    Some(_) => self.detach(key),
                    None => {}
                }
            }
            Command::Leave(session) => {
                if let Some(line) = self.lines.remove(&session) {
                    self.poller.remove(&line.bell.waker).ok();
                }
            }
        }
    }

    fn attach(
        &mut self,
        place: &Place,
        attachment: Attachment,
        bell: Option<Arc<WorkerBell>>,
    ) -> io::Result<Answer> {
        let entry = self.streams.get_mut(&place.key).filter(|it| it.serial == place.serial);
        let entry = entry.ok_or_else(|| io::Error::other("the stream has just closed"))?;
        if let Some(holder) = entry.outflow.holder() {
            return Ok(Answer::Taken(holder.clone()));
        }
        let (mut slot, mut next) = (0, None);
        if let Some((inflow, bell)) = entry.inflow.as_mut().zip(bell) {
            let id = attachment.session.id;
            if !self.lines.contains_key(&id) {
                let on_each_write = epoll::EventFlags::IN | epoll::EventFlags::ET;
                epoll::add(
                    &self.poller,
                    &bell.waker,
                    epoll::EventData::new_u64(id),
                    on_each_write,
                )?;
                bell.bell.arm(Sleeper::Reader);
            }
            let line = self.lines.entry(id).or_insert(Line { bell, slots: Slab::new() });
            if line.slots.len() >= MOST_SLOTS as usize {
                return Err(io::Error::other("this program has too many streams"));
            }
            slot = line.slots.insert(place.key) as u32;
            next = inflow.attach(&attachment.memory, slot);
        }
        entry.outflow.attach(attachment, next);
        Ok(Answer::Attached(slot))
    }

    fn detach(&mut self, key: StreamKey) {
        let entry = self.streams.get_mut(&key).expect("the stream was added");
        let line = entry.outflow.detach().and_then(|it| self.lines.get_mut(&it.id));
        if let Some((slot, line)) = entry.inflow.as_mut().and_then(|it| it.detach()).zip(line) {
            line.slots.remove(slot as usize);
        }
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

    fn remove_peer(&mut self, key: PeerKey) {
        self.controllers.remove(&key);
    }

    fn add_stream(
        &mut self,
        key: StreamKey,
        peer: &PeerSettings,
        stream: &StreamSettings,
        _: Watcher<'_>,
    ) -> Result<(), Error> {
        let log = StreamLog::of_stream(&self.logger, peer, stream, Losses::Summarised);
        let (outflow, inflow) = match stream.direction {
            Direction::Send => (Outflow::of_send_stream(), Some(Inflow::new(log).into())),
            Direction::Receive => {
                (Outflow::of_receive_stream(Ledger::new(log, None), stream), None)
            }
        };
        let name = (peer.name.clone(), stream.name.clone());
        let user = stream.ring.as_ref().and_then(|it| it.user.clone());
        let serial = self.places.add(
            name.clone(),
            self.mailbox.clone(),
            key,
            ListedStream::new(stream),
            user,
        );
        let is_at_crane = peer.config.role == Role::Responder;
        self.streams.insert(key, Entry { name, serial, is_at_crane, outflow, inflow });
        Ok(())
    }

    fn close_stream(&mut self, stream: &mut SendStream<'_>, _: Watcher<'_>) {
        let entry = self.streams.get_mut(&stream.key).expect("the stream was added");
        self.places.remove(&entry.name, entry.serial);
        entry.inflow.iter_mut().for_each(|it| it.close());
        while self.take_in(stream, true) {}
    }

    fn remove_stream(&mut self, key: StreamKey, _: Watcher<'_>) {
        if let Some(entry) = self.streams.get_mut(&key) {
            self.places.remove(&entry.name, entry.serial);
            entry.outflow.close();
            self.detach(key);
            self.streams.remove(&key);
            self.unfinished.retain(|other| *other != key);
        }
    }

    fn read(&mut self, _: u32, _: Option<Time>, waiting: &mut Vec<StreamKey>) {
        let mut has_mail = false;
        for token in self.poller.wait(Some(0)).unwrap_or_default() {
            has_mail |= *token == MAILBOX;
            let Some(Line { bell, slots }) = self.lines.get(token) else { continue };
            bell.bell.arm(Sleeper::Reader);
            bell.bell.take(slots.capacity(), |slot| {
                let Some(&key) = slots.get(slot as usize) else { return };
                let inflow = self.streams.get_mut(&key).and_then(|it| it.inflow.as_mut());
                inflow.into_iter().for_each(|it| it.note_messages(self.polled_at));
                waiting.push(key);
            });
        }
        if has_mail {
            self.mailbox.waker.clear();
            waiting.append(&mut self.unfinished);
            Vec::from_iter(self.commands.try_iter())
                .into_iter()
                .for_each(|it| self.obey(it, waiting));
        }
    }

    fn poll(&mut self, now: Time, _: &mut Vec<StreamKey>) {
        self.polled_at = now;
    }

    fn feed(&mut self, stream: &mut SendStream<'_>) {
        let reads = !stream.sink.is_paused(self.polled_at);
        if self.take_in(stream, reads) {
            self.unfinished.push(stream.key);
            self.mailbox.waker.wake();
        }
    }

    fn count(&mut self, stream: &mut SendStream<'_>) {
        self.take_in(stream, false);
    }

    fn handle_event(&mut self, key: StreamKey, event: Event<'_>) {
        // An application reads its streams in turn. So before it hears of a new console, no stream may have a
        // message of the old one left.
        if let Event::Connection(ConnectionEvent::Controller(console)) = event
            && self.entry(key).is_at_crane
            && self.controllers.insert(key.peer(), console) != Some(console)
            && console.is_some()
        {
            let streams = self.streams.iter_mut().filter(|(other, _)| other.peer() == key.peer());
            streams.for_each(|(_, entry)| entry.outflow.void_messages());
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

    fn flush(&mut self) {
        for key in self.unflushed.drain(..) {
            self.streams.get_mut(&key).into_iter().for_each(|entry| entry.outflow.flush());
        }
    }

    fn undelivered(&self, key: StreamKey) -> Option<Undelivered> {
        self.streams.get(&key)?.outflow.undelivered()
    }

    fn maintain(&mut self, _: &mut Vec<StreamKey>) {
        for Entry { outflow, inflow, .. } in self.streams.values_mut() {
            outflow.maintain(self.polled_at);
            inflow.iter_mut().for_each(|it| it.intake.maintain());
        }
    }

    fn failures(&self, key: StreamKey) -> Failures {
        let Entry { outflow, inflow, .. } = &self.streams[&key];
        inflow.as_ref().map_or_else(|| outflow.failures(), |it| it.failures())
    }
}

impl Mailbox {
    fn send(&self, command: Command) {
        if self.commands.send(command).is_ok() {
            self.waker.wake();
        }
    }
}
