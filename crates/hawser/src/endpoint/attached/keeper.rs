//! Keeps an attached endpoint's peers and streams those of the service, through its reloads and restarts.
//!
//! A handle stays open for as long as the service lists its stream, or is away.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use hawser_io::Uninherited;
use rustix::event::{PollFd, PollFlags, Timespec};

use super::link::{Link, Stranger, settings_of};
use super::{Jobs, Outcome, Service};
use crate::Error;
use crate::config::Direction;
use crate::endpoint::{Peer, Registry, Stream};
use crate::ring::MOST_SLOTS;
use crate::ring::socket::{self, ListedPeer, MOST_AT_ONCE};

/// A restarted end resumes within 500 ms, and this is a small part of that.
const CONNECT_EVERY: Duration = Duration::from_millis(10);
/// The service does not say when another application gives a stream up, or when it would let a stranger in.
const ASK_AGAIN_EVERY: Duration = Duration::from_millis(200);

/// What a change of the application's needs from the service.
pub(super) enum Job {
    /// Gets the rings of all these streams, or gives them all up.
    Claim(Vec<Stream>),
    /// Asks for this one's until it has them.
    Want(Stream),
    Detach {
        stream: Stream,
        restart: bool,
    },
}

pub(super) struct Keeper {
    service: Arc<Service>,
    registry: Arc<Registry>,
    /// There is none while the service is away.
    link: Option<Link>,
    renew_at: Option<Instant>,
}

impl Keeper {
    pub fn new(service: Arc<Service>, registry: Arc<Registry>) -> Self {
        Self { service, registry, link: None, renew_at: None }
    }

    /// The keeper's thread.
    pub fn run(mut self) {
        let service = self.service.clone();
        loop {
            let has_hung_up = self.sleep();
            if service.is_stopping.load(SeqCst) {
                return;
            }
            if has_hung_up {
                self.disconnect(true);
            }
            let is_due = self.renew_at.take_if(|it| *it <= Instant::now()).is_some();
            if service.needs_renewal.swap(false, SeqCst) || is_due || self.link.is_none() {
                self.try_to_renew();
            }
            for (job, done) in std::iter::from_fn(|| service.jobs.lock().pop_front()) {
                self.work(job, |outcome| done.send(outcome).is_ok());
            }
            self.drop_broken_link();
            service.spells.announce();
        }
    }

    /// Connects if it has to, follows the service's list, and asks for the rings that are missing.
    pub fn renew(&mut self) -> io::Result<()> {
        let service = self.service.clone();
        let link = match &mut self.link {
            Some(link) => link,
            None => self.link.insert(connect(&service)?),
        };
        let mut is_whole = true;
        for (slot, stream) in service.wanted().into_iter().filter(|(_, it)| it.is_unbound()) {
            is_whole &=
                link.bind(slot).map(|it| stream.outgoing().map(|to| to.set_doorbell(it))).is_ok();
        }
        follow_list(&service, &self.registry, link.list()?)?;
        link.follow(&service.spells, &service.path)?;
        service.spells.announce();
        if self.attach(service.wanted()).is_err() || !is_whole {
            self.renew_within(ASK_AGAIN_EVERY);
        }
        Ok(())
    }

    fn try_to_renew(&mut self) {
        // A service leaves its mark once it listens. So if it cannot be reached after this, it has gone again.
        let has_missed_a_run = self.link.is_none() && self.service.spells.has_missed_a_run();
        let Err(error) = self.renew() else { return };
        self.disconnect(self.link.as_ref().is_none_or(Link::has_hung_up));
        let is_stranger = error.get_ref().is_some_and(|it| it.is::<Stranger>());
        if has_missed_a_run || is_stranger {
            self.service.spells.end_all();
        }
        if is_stranger {
            follow_list(&self.service, &self.registry, Vec::new()).expect("it adds no peer");
            self.renew_at = Some(Instant::now() + ASK_AGAIN_EVERY);
        }
    }

    fn renew_within(&mut self, time: Duration) {
        self.renew_at = self.renew_at.into_iter().chain([Instant::now() + time]).min();
    }

    /// Returns whether the service has hung up.
    fn sleep(&self) -> bool {
        let (socket, waker) = (self.service.socket.lock().clone(), &self.service.keeper);
        let mut watched = vec![PollFd::new(waker, PollFlags::IN)];
        watched.extend(socket.iter().map(|it| PollFd::new(&***it, PollFlags::RDHUP)));
        let timeout = self.renew_at.and_then(|it| Timespec::try_from(it - Instant::now()).ok());
        rustix::event::poll(&mut watched, timeout.as_ref()).ok();
        waker.clear();
        watched.get(1).is_some_and(|it| !it.revents().is_empty())
    }

    fn drop_broken_link(&mut self) {
        if let Some(link) = self.link.as_ref().filter(|it| it.is_broken()) {
            self.disconnect(link.has_hung_up());
        }
    }

    fn disconnect(&mut self, has_gone: bool) {
        // The link goes last, since a service that is alive then wipes the rings.
        if let Some(_link) = self.link.take() {
            self.service.spells.disconnect(has_gone);
            for (_, stream) in self.service.wanted() {
                stream.end_rings();
                stream.forget_ended_rings();
                if !has_gone {
                    stream.give_up_messages();
                }
            }
            self.service.bell.recover();
        }
        *self.service.socket.lock() = None;
        self.renew_within(CONNECT_EVERY);
    }

    /// `tell` returns whether the caller was still waiting.
    fn work(&mut self, job: Job, tell: impl Fn(Outcome) -> bool) {
        let outcome = match job {
            Job::Claim(streams) => {
                let new = Vec::from_iter(streams.into_iter().filter(|it| it.slot().is_none()));
                let Err(error) = self.want(&new) else {
                    tell(Ok(()));
                    return;
                };
                for stream in &new {
                    stream.forget_rings();
                    self.detach(stream, false);
                    self.service.holds.release(stream);
                }
                // A caller that has stopped waiting has its handles.
                if tell(Err(error)) { Ok(()) } else { self.want(&new) }
            }
            Job::Want(stream) => self.want(&[stream]),
            Job::Detach { stream, restart } => return self.detach(&stream, restart),
        };
        if outcome.is_err() {
            self.renew_within(ASK_AGAIN_EVERY);
        }
    }

    /// Gives each open stream a slot, unless it has one, and asks for its rings.
    fn want(&mut self, streams: &[Stream]) -> Outcome {
        let (mut slots, mut new) = (self.service.slots.write(), Vec::new());
        for stream in streams.iter().filter(|it| it.slot().is_none() && it.is_open()) {
            if slots.len() >= MOST_SLOTS as usize {
                let cause =
                    format!("one endpoint can have {} streams; attach another", MOST_SLOTS - 1);
                return Err(self.service.failed(io::Error::other(cause)));
            }
            let slot = slots.insert(Some(stream.clone())) as u32;
            stream.set_slot(Some(slot));
            new.push((slot, stream.clone()));
        }
        drop(slots);
        self.attach(new)
    }

    /// Asks for the rings that these lack, and returns the first refusal. If the service has gone, its successor is
    /// asked later.
    fn attach(&mut self, mut streams: Vec<(u32, Stream)>) -> Outcome {
        let (Some(link), service) = (&mut self.link, &self.service) else { return Ok(()) };
        let in_use = |stream: &Stream| Err(Error::InUse(stream.to_string()));
        streams.retain(|(_, it)| it.is_open() && !it.has_rings());
        let anothers = Vec::from_iter(streams.extract_if(.., |(_, it)| !service.holds.take(it)));
        let mut outcome = anothers.first().map_or(Ok(()), |it| in_use(&it.1));
        for these in streams.chunks(MOST_AT_ONCE) {
            link.prepare(these);
            for (slot, stream) in these {
                match link.attach(*slot, stream) {
                    Ok(Some((feed, outlet))) => {
                        stream.set_rings(feed, outlet, &service.is_stopping)
                    }
                    Ok(None) => outcome = outcome.and(in_use(stream)),
                    Err(_) if link.has_hung_up() => return outcome,
                    // A reload may be replacing it. If it has gone, the next list closes its handle.
                    Err(cause) if cause.to_string().contains(socket::NO_SUCH_STREAM) => {
                        self.renew_at.get_or_insert(Instant::now() + ASK_AGAIN_EVERY);
                    }
                    Err(cause) => outcome = outcome.and(Err(service.failed(cause))),
                }
            }
        }
        outcome
    }

    fn detach(&mut self, stream: &Stream, restart: bool) {
        if let Some(slot) = stream.slot() {
            self.link.as_mut().map(|link| link.detach(slot, restart));
            stream.set_slot(None);
            self.service.slots.write().remove(slot as usize);
        }
    }
}

fn connect(service: &Service) -> io::Result<Link> {
    let socket = Arc::new(Uninherited::new(socket::open()?));
    *service.socket.lock() = Some(socket.clone());
    if service.is_stopping.load(SeqCst) {
        return Err(io::ErrorKind::Interrupted.into());
    }
    Link::open(socket, service)
}

/// Closes and adds handles until they are those of `peers`.
fn follow_list(
    service: &Service,
    registry: &Arc<Registry>,
    peers: Vec<ListedPeer>,
) -> io::Result<()> {
    let jobs = &mut *service.jobs.lock();
    let mut listing: HashMap<_, _> = peers.into_iter().map(|it| (it.name.clone(), it)).collect();
    for peer in registry.peers() {
        let kept = listing.remove(peer.name()).inspect(|it| peer.set_listed(it));
        for stream in peer.streams() {
            match kept.iter().flat_map(|it| &it.streams).find(|it| it.name == stream.name()) {
                Some(entry) if entry.sends == (stream.direction() == Direction::Send) => {
                    stream.set_deadline(entry.deadline_ns)
                }
                _ => {
                    stream.end_rings();
                    service.remove(jobs, &stream, false);
                }
            }
        }
        match kept {
            Some(entry) => add_streams(service, jobs, &peer, &entry),
            None => peer.unregister(),
        }
    }
    for entry in listing.into_values() {
        let peer = Peer::register(registry, &entry, service.spells.add(&entry.name)?);
        add_streams(service, jobs, &peer, &entry);
    }
    Ok(())
}

/// A queue of the peer or of the endpoint is for future streams too.
fn add_streams(service: &Service, jobs: &mut Jobs, peer: &Peer, entry: &ListedPeer) {
    for entry in entry.streams.iter().filter(|it| peer.stream(&it.name).is_err()) {
        let stream = Stream::register_attached(peer, settings_of(entry));
        if stream.direction() == Direction::Receive && stream.has_queue() {
            service.order(jobs, Job::Want(stream));
        }
    }
}
