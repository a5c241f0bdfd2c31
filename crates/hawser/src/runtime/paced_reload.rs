//! Changes many peers a few at a time, as fast as the workers have time for.
//!
//! A change wakes its connection for some seconds, and a thousand of those overload a thread. A crane also has no controller
//! from the end of an old connection until the new one's handshake. So its standby would take it, if it had to wait for hundreds.

use std::collections::{HashMap, HashSet};
use std::thread;
use std::time::{Duration, Instant};

use hawser_proto::ConnectionId;

use super::batches::BATCH;
use super::control::EndpointControl;
use super::engine::{Changes, once_free, ports_of};
use super::pool::WorkerHandle;
use super::removal::Leaving;
use super::verdict::Verdict;
use crate::Error;
use crate::config::{PeerSettings, StreamSettings};

/// The next batch begins once each worker has slept for this share of a look. A look holds three ticks, since their work is uneven.
const LEAST_IDLE: f64 = 0.3;
const LOOK: Duration = Duration::from_millis(60);
/// It waits for that at most so long, and all together so long. `hawser reload` gives up after 80 s.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
const ALL_WAITS: Duration = Duration::from_secs(50);
/// A peer that is away holds its batch up for a second.
const MAX_BATCHES: usize = 8;
const POLL_EVERY: Duration = Duration::from_millis(1);

/// A reload in two steps. The first makes the changes that cannot wait, so that each later one needs only its own peer's place.
pub(super) struct PacedReload<'a> {
    pub first: Vec<PeerSettings>,
    later: Vec<Change<'a>>,
}

/// One of the two is missing if the peer comes or goes.
struct Change<'a> {
    old: Option<PeerSettings>,
    new: Option<&'a PeerSettings>,
}

/// What two peers may not be able to have at once.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Claim {
    Id(ConnectionId),
    Port(u16),
}

struct Batch<'a> {
    leaving: Leaving<'a>,
    waiting: Vec<&'a PeerSettings>,
}

impl<'a> PacedReload<'a> {
    /// There is none if one batch would hold all that can wait.
    pub fn plan(
        mut old: HashMap<String, PeerSettings>,
        wanted: &'a [PeerSettings],
    ) -> Option<Self> {
        let of_wanted =
            |new: &'a PeerSettings| Change { old: old.remove(&new.name), new: Some(new) };
        let mut all = Vec::from_iter(wanted.iter().map(of_wanted));
        all.splice(..0, old.into_values().map(|it| Change { old: Some(it), new: None }));
        let freed = HashSet::<_>::from_iter(all.iter().flat_map(Change::freed));
        let taken = HashSet::<_>::from_iter(all.iter().flat_map(Change::taken));
        let (later, now): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| {
            it.can_wait()
                && !it.freed().iter().any(|it| taken.contains(it))
                && !it.taken().iter().any(|it| freed.contains(it))
        });
        (later.len() > BATCH).then(|| {
            let meanwhile = later.iter().filter_map(|it| it.old.as_ref());
            Self {
                first: now.iter().filter_map(|it| it.new).chain(meanwhile).cloned().collect(),
                later,
            }
        })
    }

    /// Call it after the first step, with what that has done. It fails as soon as the endpoint begins to stop.
    pub fn finish(&self, control: &EndpointControl, mut done: Changes) -> Result<Changes, Error> {
        let patience = LONGEST_WAIT.min(ALL_WAITS / self.later.len().div_ceil(BATCH) as u32);
        let (mut pace, mut failed) = (Pace::new(control, patience), Vec::new());
        // A host's desks come second, so that they get all that its cranes still bring.
        let (desks, cranes): (Vec<_>, Vec<_>) =
            self.later.iter().partition(|it| it.peer().is_desk_of_host());
        for changes in [cranes, desks] {
            let (mut rest, mut batches) = (changes.chunks(BATCH), Vec::new());
            while rest.len() > 0 || !batches.is_empty() {
                if batches.len() < MAX_BATCHES
                    && rest.len() > 0
                    && pace.allows_next()
                    && let Some(changes) = rest.next()
                {
                    match Batch::begin(control, changes, &mut done) {
                        Ok(batch) => batches.push(batch),
                        Err(error) => {
                            batches.iter_mut().for_each(|it| it.leaving.finish());
                            return Err(error);
                        }
                    }
                }
                batches.retain_mut(|it| it.proceed(control, &mut failed));
                thread::sleep(POLL_EVERY);
            }
        }
        let old_ports = self.later.iter().flat_map(|it| &it.old).flat_map(ports_of).collect();
        for peer in failed {
            once_free(&old_ports, || control.start_missing(peer, &Default::default()))?;
        }
        Ok(done)
    }
}

impl Change<'_> {
    fn peer(&self) -> &PeerSettings {
        self.new.or(self.old.as_ref()).expect("it has one of them")
    }

    /// Whether there is anything to do, and that takes no right from a key or a desk.
    fn can_wait(&self) -> bool {
        let (Some(old), Some(new)) = (&self.old, self.new) else {
            return self.new.is_some() || !self.peer().is_desk_of_host();
        };
        match old.verdict(new) {
            Verdict::Keep => {
                let has = |one: &PeerSettings, other: &PeerSettings| {
                    other.streams.iter().all(|it| one.streams.contains(it))
                };
                !has(old, new) || !has(new, old)
            }
            Verdict::Adjust => old.relisted_like(new).is_none(),
            Verdict::Reconnect { drops_a_key } => !drops_a_key,
            Verdict::Replace => false,
        }
    }

    fn freed(&self) -> Vec<Claim> {
        self.old.as_ref().map_or(Vec::new(), |old| claims_beyond(old, self.new))
    }

    fn taken(&self) -> Vec<Claim> {
        self.new.map_or(Vec::new(), |new| claims_beyond(new, self.old.as_ref()))
    }
}

/// The claims of `peer` that `other` does not make in just the same way.
fn claims_beyond(peer: &PeerSettings, other: Option<&PeerSettings>) -> Vec<Claim> {
    let place = |it: &StreamSettings| {
        (it.direction, it.gateway, it.rtcp_address(), it.interface.clone(), it.ring.is_some())
    };
    let is_new = |&stream: &&StreamSettings| {
        let others = other.and_then(|it| it.stream(&stream.name));
        others.is_none_or(|it| place(it) != place(stream))
    };
    let streams = peer.streams.iter().filter(is_new);
    let gateways = streams.flat_map(|it| [it.gateway.map(|it| it.address), it.rtcp_address()]);
    let sockets = peer.sockets.iter().filter(|it| other.is_none_or(|of| !of.sockets.contains(it)));
    let ports = gateways.flatten().chain(sockets.map(|it| it.bind)).map(|it| it.port());
    let id = Some(peer.config.id).filter(|&id| other.is_none_or(|it| it.config.id != id));
    ports.filter(|&it| it != 0).map(Claim::Port).chain(id.map(Claim::Id)).collect()
}

impl<'a> Batch<'a> {
    fn begin(
        control: &'a EndpointControl,
        changes: &[&Change<'a>],
        done: &mut Changes,
    ) -> Result<Self, Error> {
        control.require_running()?;
        let waiting = Vec::from_iter(changes.iter().filter_map(|it| it.new));
        for &new in &waiting {
            done.rerouted += control.reroute_all(std::slice::from_ref(new))?;
        }
        let names = HashSet::<_>::from_iter(changes.iter().map(|it| &it.peer().name));
        let (stopped, leaving) =
            control.stop_unwanted(waiting.iter().copied(), |it| names.contains(it));
        let running = control.peers.lock();
        let kept = |new: &PeerSettings| running.get(&new.name).map_or(0, |it| it.streams.len());
        done.started += waiting.iter().map(|it| it.streams.len() - kept(it)).sum::<usize>();
        done.stopped += stopped;
        Ok(Self { leaving, waiting })
    }

    /// Removes what has closed, and starts what takes its place. Returns whether any is left.
    fn proceed(&mut self, control: &EndpointControl, failed: &mut Vec<&'a PeerSettings>) -> bool {
        let is_closing = self.leaving.remove_closed();
        self.waiting.retain(|&peer| {
            let has_all = control.start_missing(peer, &self.leaving.outputs);
            !has_all.inspect_err(|_| failed.push(peer)).unwrap_or(true)
        });
        is_closing
    }
}

struct Pace<'a> {
    control: &'a EndpointControl,
    patience: Duration,
    last_batch: Option<Instant>,
    /// When the look began, and for how long each worker had slept by then.
    look: (Instant, Vec<Duration>),
}

impl<'a> Pace<'a> {
    fn new(control: &'a EndpointControl, patience: Duration) -> Self {
        Self { control, patience, last_batch: None, look: (Instant::now(), Vec::new()) }
    }

    fn allows_next(&mut self) -> bool {
        let (now, lasted) = (Instant::now(), self.look.0.elapsed());
        if self.last_batch.is_some() && lasted < LOOK {
            return false;
        }
        // This ends the sleep of a worker that has no peers.
        WorkerHandle::call_all(&self.control.workers, |_| ()).ok();
        let slept = Vec::from_iter(self.control.workers.iter().map(WorkerHandle::slept));
        let least = lasted.mul_f64(LEAST_IDLE);
        let may_begin = slept.iter().zip(&self.look.1).all(|(&now, &then)| now - then >= least)
            || self.last_batch.is_some_and(|at| now - at >= self.patience);
        self.look = (now, slept);
        self.last_batch = may_begin.then_some(now).or(self.last_batch);
        may_begin
    }
}

#[cfg(test)]
mod tests {
    use hawser_proto::{PrivateKey, Role};

    use super::*;
    use crate::config::{Direction, GatewaySettings};
    use crate::{PathBuilder, PeerBuilder};

    fn crane(id: u32, port: u16) -> PeerSettings {
        let [key, other] = [1, 2].map(|byte| PrivateKey::from_bytes([byte; 32]));
        let peer = PeerBuilder::new(&id.to_string(), Role::Initiator, id, &key, other.public());
        let mut peer = peer.path(PathBuilder::connect("fibre", "127.0.0.1:1")).build().unwrap();
        let (address, framed) = (([127, 0, 0, 1], port).into(), true);
        let gateway = Some(GatewaySettings {
            address,
            framed,
            frame_id: 0,
            two_way: None,
            max_clients: None,
        });
        peer.streams
            .push(StreamSettings { gateway, ..StreamSettings::new("video", Direction::Send) });
        peer
    }

    #[test]
    fn a_change_waits_unless_it_drops_a_key_or_another_peer_needs_its_place() {
        let old = Vec::from_iter((1..=40).map(|id| crane(id, 7_000 + id as u16)));
        let mut wanted = old[..38].to_vec();
        wanted[10..].iter_mut().for_each(|it| it.streams[0].deadline = it.streams[0].deadline * 2);
        wanted[9].config.keep_alive = wanted[9].config.keep_alive * 2;
        wanted[8].config.key = PrivateKey::from_bytes([3; 32]);
        (wanted[0], wanted[1], wanted[2]) = (crane(1, 7_002), crane(2, 7_001), crane(3, 8_000));
        wanted.extend([crane(41, 7_040), crane(42, 7_042)]);
        let running = || old.iter().map(|it| (it.name.clone(), it.clone())).collect();
        let plan = PacedReload::plan(running(), &wanted).unwrap();
        let mut later = Vec::from_iter(plan.later.iter().map(|it| it.peer().config.id.0));
        later.sort_unstable();
        assert_eq!(later, Vec::from_iter([3].into_iter().chain(10..=39).chain([42])));
        let is_as_planned = |it: &PeerSettings| match later.contains(&it.config.id.0) {
            true => old.contains(it),
            false => wanted.contains(it),
        };
        assert!(plan.first.len() == 40 && plan.first.iter().all(is_as_planned));
        assert!(PacedReload::plan(running(), &old[..30]).is_none());
    }
}
