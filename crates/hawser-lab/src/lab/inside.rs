//! A lab with no proxies: each process plays the link of every datagram that it reads.
//!
//! That saves two passes through the kernel on each hop, so more cranes fit on a machine. But the links' time counts
//! as the transport's. The lab and the processes meet in a folder, which has the plan, the start, and the links' tallies.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Result, ensure};
use hawser_io::{Datagram, DelayLine, Ecn, Inbox};
use hawser_proto::ConnectionId;
use hawser_sim::link::{Bottlenecks, Link, LinkId, Wire};
use hawser_sim::scenario::{Direction, End, Hop};
use hawser_sim::time::{MILLI, Nanos};
use hawser_wire::format::Header;
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::{NamedTempFile, TempDir};

use super::plan::Plan;

const PLAN: &str = "plan";
const ORIGIN: &str = "origin";
const TALLY: &str = "tally-";
/// A socket is read at half of its quickest link's delay, within these limits, so that nothing is read after it is due.
const READ_INTERVALS: (Nanos, Nanos) = (MILLI / 4, 2 * MILLI);

/// The folder, as the lab holds it.
#[derive(Debug)]
pub struct Folder(TempDir);

impl Folder {
    /// Makes it, with the plan.
    pub fn new(plan: &Plan) -> Result<Self> {
        let has_radio = plan.scenario.paths.iter().any(|path| path.radio.is_some());
        ensure!(
            !has_radio,
            "a `radio` needs a proxy, since its cranes may be in several processes"
        );
        let folder = TempDir::with_prefix("hawser-lab-")?;
        save(&folder.path().join(PLAN), plan)?;
        Ok(Self(folder))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        self.0.path()
    }

    /// Says when the scenario's clock starts.
    pub fn start(&self, origin: Nanos) -> io::Result<()> {
        save(&self.path().join(ORIGIN), &origin)
    }

    /// What the links were offered, in the processes that ran at the scenario's end.
    pub fn wire(&self) -> io::Result<Wire> {
        let mut wire = Wire::default();
        for entry in self.path().read_dir()? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(TALLY) {
                wire.merge(&load(&entry.path())?);
            }
        }
        Ok(wire)
    }
}

/// Writes a file whole, since another process may look for it at any time.
fn save(file: &Path, value: &impl Serialize) -> io::Result<()> {
    let temporary = NamedTempFile::new_in(file.parent().unwrap_or(file))?;
    fs::write(&temporary, serde_json::to_vec(value)?)?;
    Ok(temporary.persist(file).map(drop)?)
}

fn load<T: DeserializeOwned>(file: &Path) -> io::Result<T> {
    Ok(serde_json::from_slice(&fs::read(file)?)?)
}

/// Makes this process, an end or a relay, play the links of the lab that has this `folder`.
pub fn play_links_inside(folder: PathBuf, is_relay: bool) -> io::Result<()> {
    let plan: Plan = load(&folder.join(PLAN))?;
    let streams =
        (0..plan.scenario.stream_count()).map(|it| (plan.connection_id(it), it)).collect();
    let lab = Arc::new(Lab { folder, plan, streams, is_relay });
    hawser_io::set_delay_lines(move || Ok(Box::new(Links::new(lab.clone())?)));
    Ok(())
}

/// What all the sockets of a process know.
#[derive(Debug)]
struct Lab {
    folder: PathBuf,
    plan: Plan,
    streams: FxHashMap<ConnectionId, usize>,
    is_relay: bool,
}

impl Lab {
    /// The link that has brought a datagram with this header. All the streams on a shared hop count as the first.
    fn link_of(&self, header: Header) -> Option<LinkId> {
        let is_forward = header.towards == self.plan.role(End::Receiver);
        let direction = if is_forward { Direction::Forward } else { Direction::Back };
        let hop = if is_forward == self.is_relay { Hop::Near } else { Hop::Far };
        let is_shared = self.plan.scenario.paths.get(header.path)?.is_shared(hop);
        let stream = if is_shared { 0 } else { *self.streams.get(&header.connection)? };
        Some(LinkId { stream, path: header.path, hop, direction })
    }
}

/// A datagram's source and destination, and its ECN field.
type Envelope = (SocketAddr, Option<IpAddr>, Ecn);

/// The links that end at one socket.
#[derive(Debug)]
struct Links {
    lab: Arc<Lab>,
    timer: TimerFd,
    read_interval: Nanos,
    places: FxHashMap<LinkId, usize>,
    links: Vec<Link<Envelope>>,
    /// When each link next has work, and when the last datagram entered any.
    wakeups: Vec<Nanos>,
    last_entry: Nanos,
    origin: Option<Nanos>,
    has_saved: bool,
    /// What the socket has dropped, until a datagram can tell of it.
    dropped: u32,
}

impl Links {
    fn new(lab: Arc<Lab>) -> io::Result<Self> {
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?;
        let (places, links, wakeups, origin, has_saved, dropped) = Default::default();
        let (read_interval, last_entry) = (READ_INTERVALS.1, hawser_io::now());
        let links = Self {
            lab,
            timer,
            read_interval,
            places,
            links,
            wakeups,
            last_entry,
            origin,
            has_saved,
            dropped,
        };
        links.wake_after(read_interval).map(|()| links)
    }

    fn wake_after(&self, delay: Nanos) -> io::Result<()> {
        let once = Expiration::OneShot(Duration::from_nanos(delay.max(1)).into());
        Ok(self.timer.set(once, TimerSetTimeFlags::empty())?)
    }

    fn place_of(&mut self, header: Header) -> Option<usize> {
        let (id, scenario) = (self.lab.link_of(header)?, &self.lab.plan.scenario);
        Some(*self.places.entry(id).or_insert_with(|| {
            let mut link = Link::new(scenario, id, self.last_entry, &mut Bottlenecks::default());
            self.origin.into_iter().for_each(|origin| link.start(origin));
            let delay = scenario.least_hop_delay(id.path, id.hop, id.direction);
            self.read_interval = self.read_interval.min(delay / 2).max(READ_INTERVALS.0);
            self.links.push(link);
            self.wakeups.push(0);
            self.links.len() - 1
        }))
    }

    fn take_in(&mut self, inbox: &Inbox) {
        self.dropped += inbox.dropped() as u32;
        let mut last = None;
        // The relays listen on all addresses, with keys that protect nothing.
        let local = inbox.iter().filter(|it| it.from.ip().is_loopback());
        for Datagram { bytes, from, to, ecn, arrived_by, .. } in local {
            let Ok(header) = Header::parse(bytes) else { continue };
            let known = last.filter(|&(known, _)| known == header);
            last = known.or_else(|| Some((header, self.place_of(header)?)));
            let Some((_, place)) = last else { continue };
            self.last_entry = self.last_entry.max(arrived_by);
            self.links[place].offer(self.last_entry, (from, to, ecn), bytes);
            self.wakeups[place] = 0;
        }
    }

    /// What is due arrives at this moment, as it would from a proxy that had its turn.
    fn release(&mut self, now: Nanos, inbox: &mut Inbox) {
        let Self { links, wakeups, dropped, .. } = self;
        let due = links.iter_mut().zip(&*wakeups).filter(|it| *it.1 <= now);
        let datagrams =
            due.flat_map(|(link, _)| link.poll_together(now)).map(|(_, (from, to, ecn), bytes)| {
                let dropped_before = std::mem::take(dropped);
                Datagram {
                    bytes,
                    from,
                    to,
                    ecn,
                    arrived: now,
                    arrived_by: now,
                    dropped_before,
                    starts_run: true,
                }
            });
        inbox.replace(datagrams, inbox.is_drained());
        for (link, wakeup) in links.iter_mut().zip(wakeups).filter(|it| *it.1 <= now) {
            link.free_buffers();
            *wakeup = link.next_due().unwrap_or(Nanos::MAX);
        }
    }

    /// Learns of the scenario's start, and leaves the tallies at its end.
    fn follow_scenario(&mut self, now: Nanos) -> io::Result<()> {
        let Lab { folder, plan, .. } = &*self.lab;
        let Some(origin) = self.origin else {
            self.origin = load(&folder.join(ORIGIN)).ok();
            self.origin
                .into_iter()
                .for_each(|it| self.links.iter_mut().for_each(|link| link.start(it)));
            self.wakeups.fill(0);
            return Ok(());
        };
        if now >= origin + plan.scenario.end() && !std::mem::replace(&mut self.has_saved, true) {
            let mut wire = Wire::default();
            self.links.iter().for_each(|link| wire.add(link));
            save(&folder.join(format!("{TALLY}{:016x}", fastrand::u64(..))), &wire)?;
        }
        Ok(())
    }
}

impl DelayLine for Links {
    fn exchange(&mut self, inbox: &mut Inbox) -> io::Result<()> {
        let now = inbox.read_at();
        self.follow_scenario(now)?;
        self.take_in(inbox);
        self.release(now, inbox);
        let due = self.wakeups.iter().min().map_or(Nanos::MAX, |due| due.saturating_sub(now));
        self.wake_after(if inbox.is_drained() { due.min(self.read_interval) } else { 0 })
    }
}

impl AsFd for Links {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.timer.as_fd()
    }
}
