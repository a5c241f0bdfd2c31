//! A thread that several connections share, and whose work takes time.
//!
//! It drives one [`Endpoint`] as the services' worker does. Its input waits in bounded sockets. A turn
//! is a list of [`Task`]s. Each task runs at one instant of the world, on a clock that moves ahead of
//! the world by the task's cost, and the next begins when the world has caught up. So a task finds
//! all that has arrived meanwhile, and a datagram leaves only once its cost has been paid.

use std::collections::VecDeque;
use std::net::SocketAddr;

use hawser_proto::{Connection, Event, Outbox};
use hawser_proto::{Scope, StreamId, Time, TimeDelta, Work};
use hawser_worker::Portion;
use hawser_worker::{ConnectionHandle, Driver, Endpoint};

use super::applications::Applications;
use super::clock::Clock;
use super::diagnostics::Diagnostics;
use super::end::{EndHost, take_event};
use super::host::{BATCH, DATAGRAM_OVERHEAD, Waiting};
use super::timers::NEVER;
use super::{Now, World};
use crate::scenario::{End, Hop, ThreadKeys};
use crate::time::{MILLI, Nanos};

/// A thread that is not behind begins a turn no more often than this.
const SHORTEST_TURN: Nanos = 250_000;
/// Its endpoint's spare time makes no timer later than this.
const TIMER_SLACK: Nanos = 500_000;
/// The cost of a turn with nothing to do.
const TURN_US: f64 = 2.0;
/// The cost of a look at a packet's header, as a share of that of taking it in.
const SHED_SHARE: f64 = 0.25;

/// One thread, with its sockets.
pub(super) struct Thread {
    endpoint: Endpoint,
    end: End,
    core: Core,
    /// One for each path.
    sockets: Vec<PathSocket>,
    /// What is left of the present turn.
    tasks: VecDeque<Task>,
    turn_began: Nanos,
    /// Something has come since this turn began.
    has_input: bool,
}

/// The processor, and all that the endpoint calls back.
struct Core {
    keys: ThreadKeys,
    clock: Clock,
    /// The true time up to which it is busy.
    at: Nanos,
    /// The time that it has spent on work.
    ran: Nanos,
    /// At the index of each connection's handle.
    members: Vec<Member>,
    /// Oldest first.
    unsent: VecDeque<Outgoing>,
}

struct Member {
    /// Its place among the world's ends.
    host: usize,
    /// For each path.
    sockets: Vec<usize>,
    /// The counted work that it has paid for.
    work: Work,
}

/// A datagram that leaves at `at`. Socket `n` of the endpoint is hop `n` of the network.
struct Outgoing {
    at: Nanos,
    hop: usize,
    to: SocketAddr,
    datagram: Vec<u8>,
}

#[derive(Default)]
struct PathSocket {
    waiting: VecDeque<(usize, Waiting)>,
    bytes: usize,
    /// The datagrams that it has dropped since it was last read.
    dropped: u64,
}

#[derive(Clone, Copy)]
enum Task {
    /// Reads a batch from one of the paths' sockets, and then the next.
    Read,
    /// Takes the messages of one connection, and then of the next.
    Feed,
    Serve,
}

impl World {
    /// Puts the ends on threads, where the scenario has any. A stream that a fault names keeps its own
    /// process.
    pub(super) fn share_threads(&mut self) {
        for end in End::BOTH {
            let Some(keys) = self.scenario.thread(end) else { continue };
            for group in self.connections.chunks(keys.connections) {
                let named: Vec<_> =
                    self.scenario.faults.iter().map(|it| it.action.stream()).collect();
                let sharers = group.iter().filter(|ends| !named.contains(&Some(ends.number)));
                let clock = self.ends[group[0].hosts(end)[0]].host.clock;
                for ends in sharers {
                    let host = &mut self.ends[ends.hosts(end)[0]];
                    (host.thread, host.host.clock) = (Some(self.threads.len()), clock);
                    host.host.socket_bytes = keys.socket_kib << 10;
                }
                self.threads.push(Thread::new(end, keys, clock, self.scenario.paths.len()));
            }
        }
    }

    /// Starts the connection of an end that is on a thread.
    pub(super) fn start_on_thread(&mut self, thread: usize, end: usize) {
        let (Thread { endpoint, core, .. }, host) =
            (&mut self.threads[thread], &mut self.ends[end]);
        // The connections of a thread all use the first one's hop, where that is shared.
        let first = core.members.first().map_or(end, |member| member.host);
        let sockets = Vec::from_iter(self.scenario.paths.iter().enumerate().map(|(path, keys)| {
            self.network.hop(if keys.is_shared(Hop::beside(host.end)) { first } else { end }, path)
        }));
        let now = core.clock.read(self.now.at);
        let handle = endpoint.add(now, host.config.clone(), &sockets, host.host.entropy());
        endpoint.set_wall_offset(handle, Some(core.clock.wall_offset()));
        host.disk.restore(endpoint.connection_mut(handle));
        host.streams.iter_mut().for_each(|it| it.add_to(endpoint.connection_mut(handle), now));
        core.members.push(Member { host: end, sockets, work: Work::default() });
    }

    /// What work costs on the first thread of this end, from now on. Panics if the end has no thread.
    pub fn thread_keys(&mut self, end: End) -> &mut ThreadKeys {
        let thread = self.threads.iter_mut().find(|thread| thread.end == end);
        &mut thread.expect("the end has a thread").core.keys
    }

    /// Changes the route of an end that is on a thread. It keeps its socket.
    pub(super) fn set_route_on_thread(&mut self, thread: usize, end: usize, path: usize) {
        let Thread { endpoint, core, .. } = &mut self.threads[thread];
        let Some(slot) = core.members.iter().position(|member| member.host == end) else { return };
        let (now, route) =
            (core.clock.read(core.at.max(self.now.at)), &self.ends[end].config.paths[path].route);
        let socket = core.members[slot].sockets[path];
        endpoint.set_route(now, ConnectionHandle(slot), path, socket, route.clone());
    }

    /// Tells a thread that it has input.
    pub(super) fn wake_thread(&mut self, thread: usize) {
        self.threads[thread].has_input = true;
        self.thread_wakeups.set(thread, self.threads[thread].next_due().max(self.now.at));
    }

    /// Sends a thread's datagrams that are due, and runs its next task if it is free.
    pub(super) fn run_thread(&mut self, index: usize) {
        let (now, thread) = (self.now, &mut self.threads[index]);
        while let Some(due) = thread.core.unsent.pop_front_if(|first| first.at <= now.at) {
            self.network.send_on_hop(now.at, due.hop, due.to, &due.datagram);
        }
        if thread.next_task_at() <= now.at {
            thread.core.at = now.at;
            let ms = now.elapsed() / MILLI;
            let _span =
                tracing::debug_span!(target: "hawser::span", "sim", ms, thread = index).entered();
            let applications = Applications {
                scenario: &self.scenario,
                connections: &self.connections,
                streams: &mut self.streams,
                history: self.history.as_mut(),
                diagnostics: &mut self.diagnostics,
            };
            thread.run_task(now.origin, &mut self.ends, applications);
        }
        self.thread_wakeups.set(index, thread.next_due().max(now.at));
    }
}

impl Thread {
    fn new(end: End, keys: ThreadKeys, clock: Clock, paths: usize) -> Self {
        let mut endpoint = Endpoint::default();
        endpoint.set_socket_size(keys.socket_kib << 10);
        Self {
            endpoint,
            end,
            core: Core { keys, clock, at: 0, ran: 0, members: Vec::new(), unsent: VecDeque::new() },
            sockets: (0..paths).map(|_| PathSocket::default()).collect(),
            tasks: VecDeque::new(),
            turn_began: 0,
            has_input: false,
        }
    }

    /// Puts a datagram that has come over `hop` into its path's socket, unless that is full.
    pub(super) fn receive(&mut self, hop: usize, waiting: Waiting, diagnostics: &mut Diagnostics) {
        let socket = &mut self.sockets[waiting.route.path()];
        if socket.bytes >= self.core.keys.socket_kib << 10 {
            diagnostics.socket_overflows += 1;
            socket.dropped += 1;
            return;
        }
        socket.bytes += waiting.datagram.len() + DATAGRAM_OVERHEAD;
        socket.waiting.push_back((hop, waiting));
    }

    /// Adds its counters to `diagnostics`.
    pub(super) fn finish(&self, diagnostics: &mut Diagnostics) {
        let handles = (0..self.core.members.len()).map(ConnectionHandle);
        handles.for_each(|it| diagnostics.add_connection(&self.endpoint.connection(it).stats()));
        diagnostics.add_drops(self.end, self.endpoint.drops());
    }

    fn next_due(&self) -> Nanos {
        self.next_task_at().min(self.core.unsent.front().map_or(NEVER, |first| first.at))
    }

    fn next_task_at(&self) -> Nanos {
        if !self.tasks.is_empty() || self.endpoint.is_behind() {
            return self.core.at;
        }
        if let Some(until) = self.endpoint.rests_until() {
            return self.core.clock.when(until).max(self.core.at);
        }
        let timer = self.endpoint.next_wakeup().map_or(NEVER, |at| self.core.clock.when(at));
        let wanted = if self.has_input { 0 } else { timer };
        let spared = self.turn_began + self.endpoint.spare_time().as_nanos();
        let spared = spared.min(timer.saturating_add(TIMER_SLACK));
        wanted.max(spared).max(self.core.at).max(self.turn_began + SHORTEST_TURN)
    }

    fn run_task(&mut self, origin: Nanos, ends: &mut [EndHost], apps: Applications<'_>) {
        let mut driver = ThreadDriver { core: &mut self.core, origin, ends, apps };
        match self.tasks.pop_front() {
            None => {
                (self.turn_began, self.has_input) = (driver.core.at, false);
                self.endpoint.begin_turn(driver.now());
                driver.spend(TURN_US);
                let paths = (0..self.sockets.len()).filter(|&it| self.sockets[it].bytes > 0);
                paths.for_each(|path| self.endpoint.note_readable(path));
                self.tasks.push_back(Task::Read);
                for (slot, member) in driver.core.members.iter().enumerate() {
                    for stream in driver.ends[member.host].streams_with_unsent() {
                        self.endpoint.note_messages(ConnectionHandle(slot), stream);
                    }
                }
                self.tasks.extend([Task::Feed, Task::Serve]);
            }
            Some(Task::Read) => {
                let Some(path) = self.endpoint.next_to_read() else { return };
                let batch = self.sockets[path].read();
                driver.spend(driver.core.keys.read_us * batch.len() as f64);
                self.endpoint.note_overflow(std::mem::take(&mut self.sockets[path].dropped));
                let clock = driver.core.clock;
                let datagrams =
                    batch.iter().map(|(socket, Waiting { route, arrived, datagram })| {
                        route.received(*socket, clock.read(*arrived), datagram)
                    });
                _ = self.endpoint.handle_datagrams(&mut driver, datagrams);
                let last = batch.get(BATCH - 1).map(|(_, it)| clock.read(it.arrived));
                self.endpoint.note_read(path, last);
                self.tasks.push_front(Task::Read);
            }
            Some(Task::Feed) => {
                let mut is_first = true;
                let has_more =
                    self.endpoint.feed_next(&mut driver, |it, handle, connection, id, portion| {
                        if std::mem::take(&mut is_first) {
                            it.spend(it.core.keys.batch_us);
                        }
                        it.feed(handle, connection, id, portion);
                    });
                if has_more {
                    self.tasks.push_front(Task::Feed);
                }
            }
            Some(Task::Serve) => self.endpoint.serve(&mut driver),
        }
    }
}

impl PathSocket {
    fn read(&mut self) -> Vec<(usize, Waiting)> {
        let batch = Vec::from_iter(self.waiting.drain(..self.waiting.len().min(BATCH)));
        self.bytes -= batch.iter().map(|it| it.1.datagram.len() + DATAGRAM_OVERHEAD).sum::<usize>();
        batch
    }
}

/// The host, as its endpoint sees it during one task.
struct ThreadDriver<'a, 'b> {
    core: &'a mut Core,
    /// When the scenario's clock started.
    origin: Nanos,
    ends: &'a mut [EndHost],
    apps: Applications<'b>,
}

impl ThreadDriver<'_, '_> {
    fn true_time(&self) -> Now {
        Now { at: self.core.at, origin: self.origin }
    }

    fn spend(&mut self, micros: f64) {
        let nanos = (micros * 1e3) as Nanos;
        self.apps.diagnostics.thread_busy_ns += nanos;
        self.core.at += nanos;
        self.core.ran += nanos;
        let elapsed = self.true_time().elapsed();
        self.core.at += self.core.keys.preempted.map_or(0, |preempted| preempted.wait(elapsed));
    }

    fn tell(&mut self, end: usize, scope: Scope, event: Event<'_>) {
        let (now, listener) = (self.true_time(), self.ends[end].listener(end));
        take_event(&mut self.ends[end].streams, scope, event, |subject, event| {
            self.apps.tell(now, &listener, subject, event);
        });
    }

    fn feed(
        &mut self,
        handle: ConnectionHandle,
        connection: &mut Connection,
        id: StreamId,
        portion: Portion,
    ) {
        let host = self.core.members[handle.0].host;
        // The application must know of a new epoch before a message gets a number in it.
        while let Some((scope, event)) = connection.poll_queued_event() {
            self.tell(host, scope, event);
        }
        for &stream in &self.apps.connections[self.ends[host].connection].streams {
            let (now, stream) = (self.true_time(), &mut self.apps.streams[stream]);
            let end = &mut self.ends[host].streams[stream.place];
            if end.id != Some(id) {
                continue;
            }
            // A gateway lets the kernel drop a paused stream's next messages, and reads only their count.
            let is_paused = connection.is_paused(self.core.clock.read(now.at), id);
            let waiting = end.ingress.waiting.len();
            let in_socket = end.undiscarded.unwrap_or(waiting);
            let dropped = waiting - in_socket;
            if portion == Portion::Count {
                end.undiscarded = Some(in_socket);
                end.is_ahead |= dropped > 0 && in_socket > 0;
                stream.send_oldest(dropped, now, &self.core.clock, end, connection);
                return self.spend(self.core.keys.read_us);
            }
            let was_ahead = std::mem::take(&mut end.is_ahead);
            if !is_paused {
                // What the kernel has dropped is lost, although the stream runs again.
                let kept = if was_ahead { 0 } else { in_socket };
                end.ingress.overflow += end.ingress.waiting.drain(kept..).len() as u64;
            }
            end.undiscarded = is_paused.then_some(0);
            let read = waiting.min(1 + in_socket) as f64;
            let sealed = stream.send_waiting(now, &self.core.clock, end, connection) as f64;
            self.spend(read * self.core.keys.read_us + sealed * self.core.keys.message_us);
        }
    }
}

impl Driver for ThreadDriver<'_, '_> {
    fn now(&mut self) -> Time {
        self.core.clock.read(self.core.at)
    }

    fn processor_time(&mut self) -> Option<TimeDelta> {
        Some(TimeDelta::from_nanos(self.core.ran))
    }

    fn take_events(&mut self, handle: ConnectionHandle, connection: &mut Connection) {
        let (end, mut has_delivered) = (self.core.members[handle.0].host, false);
        let times = (self.true_time().at, self.now());
        self.ends[end].disk.poll(times, connection);
        while let Some((scope, event)) = connection.poll_event(self.now()) {
            let is_delivery = matches!(event, Event::Delivered { .. });
            self.tell(end, scope, event);
            self.spend(if is_delivery { self.core.keys.message_us } else { 0.0 });
            has_delivered |= is_delivery;
        }
        self.spend(if has_delivered { self.core.keys.batch_us } else { 0.0 });
    }

    fn send(&mut self, outbox: &Outbox) {
        for (transmit, datagram) in outbox.iter() {
            self.spend(self.core.keys.send_us);
            let (at, hop, to) = (self.core.at, transmit.socket, transmit.to);
            self.core.unsent.push_back(Outgoing { at, hop, to, datagram: datagram.to_vec() });
        }
    }

    fn count_shed(&mut self) {
        self.spend(self.core.keys.packet_us * SHED_SHARE);
    }

    fn count_step(&mut self, handle: ConnectionHandle, work: Work) {
        let paid = std::mem::replace(&mut self.core.members[handle.0].work, work);
        let ThreadKeys { packet_us, work_ns, .. } = self.core.keys;
        self.spend(packet_us + (work.0 - paid.0) as f64 * work_ns / 1e3);
    }
}
