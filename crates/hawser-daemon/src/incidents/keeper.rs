//! The thread that writes incidents to the store, so that no worker waits for the disk.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use hawser::config::{PeerSettings, Switched};
use hawser_proto::{Role, Time};

use super::lasting::{GapId, Lasting};
use super::names::Naming;
use super::store::Store;
use super::{Entry, Record, What};
use crate::errln;
use crate::log::{Event, Logger, wall_time};
use crate::monitor::lineage_in_force;

/// The most records that wait: two for each crane of the largest centre, and as many again, which short gaps may take.
const WAITING: usize = 16_384;
/// A killed process's gaps seem to end up to so much too soon.
const ALIVE_EVERY: Duration = Duration::from_millis(500);
const WARN_EVERY: Duration = Duration::from_secs(600);
/// The longest that a stop waits for the disk.
const STOP_WITHIN: Duration = Duration::from_secs(3);

/// The running thread. When this is dropped, it stores what waits, and stops.
pub struct Keeper {
    pub(super) queue: Queue,
    /// From before any connection was opened, or that one's first gap would pass for the last run's sign of life.
    start: Entry,
}

#[derive(Clone)]
pub(super) struct Queue {
    tasks: mpsc::Sender<Task>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    waiting: AtomicUsize,
    dropped: AtomicUsize,
}

enum Task {
    /// With whether its gap still grows.
    Lasting(GapId, bool, Box<Record>),
    /// It has no record if it is withdrawn, or there was no room for that.
    Over(GapId, Option<Box<Record>>),
    Entry(Box<Entry>),
    Names(Vec<Naming>),
    Stop(mpsc::Sender<()>),
}

impl Keeper {
    pub fn start(store: Store) -> io::Result<Self> {
        let ((tasks, waiting), counts) = (mpsc::channel(), Arc::<Counts>::default());
        let queue = Queue { tasks, counts: counts.clone() };
        let thread = std::thread::Builder::new().name("incidents".into());
        thread.spawn(move || keep(&store, &waiting, &counts))?;
        Ok(Self { queue, start: Entry::of_process(What::Started(None)) })
    }

    /// Call it once the service has started, and before its first line is written.
    pub fn keep_history(&self, logger: &Logger, is_desk: bool) {
        let queue = self.queue.clone();
        queue.add_entry(self.start.clone());
        logger.show_lines_to(move |line| {
            // Only so does a desk hear of its cranes' names.
            if let Event::Desk { crane: Some(name), crane_id: Some(id), .. } = &line.event
                && is_desk
            {
                queue.add_names(vec![Naming {
                    time: line.time.clone(),
                    name: name.clone(),
                    id: *id,
                }]);
            }
            Entry::of_line(line).into_iter().for_each(|it| queue.add_entry(it))
        });
    }

    /// Call it when a start or a reload that `began` then has put these peers in force.
    pub fn note_names(&self, began: Time, peers: &[PeerSettings]) {
        let is_crane = |it: &&PeerSettings| {
            it.config.role == Role::Initiator
                && it.switched().is_none_or(|it| it == Switched::Crane)
        };
        let time = wall_time(began);
        let naming = |it: &PeerSettings| Naming {
            time: time.clone(),
            name: it.name.clone(),
            id: it.config.id.0,
        };
        self.queue.add_names(peers.iter().filter(is_crane).map(naming).collect());
    }

    pub fn note_stop(&self) {
        self.queue.add_entry(Entry::of_process(What::Stopped));
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        let (done, wait) = mpsc::channel();
        self.queue.tasks.send(Task::Stop(done)).ok();
        wait.recv_timeout(STOP_WITHIN).ok();
    }
}

impl Queue {
    /// Only a fleet's commands ask for these.
    fn add_entry(&self, entry: Entry) {
        if lineage_in_force().is_none() {
            return;
        }
        let most = if entry.is_frequent() { WAITING / 2 } else { 2 * WAITING };
        if self.counts.waiting.load(Relaxed) < most {
            self.counts.waiting.fetch_add(1, Relaxed);
            self.tasks.send(Task::Entry(entry.into())).ok();
        } else {
            self.counts.dropped.fetch_add(1, Relaxed);
        }
    }

    fn add_names(&self, names: Vec<Naming>) {
        if lineage_in_force().is_some() && self.counts.waiting.load(Relaxed) < 2 * WAITING {
            self.counts.waiting.fetch_add(1, Relaxed);
            self.tasks.send(Task::Names(names)).ok();
        }
    }

    /// Forgets a gap that was added as lasting.
    pub fn withdraw(&self, id: GapId) {
        if self.counts.waiting.load(Relaxed) < 2 * WAITING {
            self.counts.waiting.fetch_add(1, Relaxed);
            self.tasks.send(Task::Over(id, None)).ok();
        }
    }

    pub fn add(&self, id: GapId, record: Record, is_over: bool, grows: bool) {
        let waiting = self.counts.waiting.load(Relaxed);
        let has_room = waiting < if record.is_long() { WAITING } else { WAITING / 2 };
        self.counts.dropped.fetch_add((is_over && !has_room).into(), Relaxed);
        let task = match (is_over, has_room) {
            (false, true) => Task::Lasting(id, grows, record.into()),
            (true, _) if waiting < 2 * WAITING => Task::Over(id, has_room.then(|| record.into())),
            _ => return,
        };
        self.counts.waiting.fetch_add(1, Relaxed);
        self.tasks.send(task).ok();
    }
}

fn keep(store: &Store, tasks: &mpsc::Receiver<Task>, counts: &Counts) {
    let mut warned = None::<Instant>;
    let mut check = |outcome: io::Result<()>| {
        if let Err(error) = outcome
            && warned.is_none_or(|at| at.elapsed() >= WARN_EVERY)
        {
            warned = Some(Instant::now());
            errln!("warning: `hawser explain` will lack incidents: {store}: {error}");
        }
    };
    check(store.recover());
    let mut names = store.names().unwrap_or_default();
    let (mut lasting, mut noted) = (None::<Lasting>, Instant::now());
    loop {
        let task = match lasting {
            Some(_) => tasks.recv_timeout(ALIVE_EVERY).ok(),
            None => tasks.recv().ok(),
        };
        counts.waiting.fetch_sub(
            matches!(
                task,
                Some(Task::Lasting(..) | Task::Over(..) | Task::Entry(_) | Task::Names(_))
            )
            .into(),
            Relaxed,
        );
        match task {
            Some(Task::Lasting(id, grows, record)) => {
                check(store.add_lasting(&mut lasting, id, grows, *record))
            }
            Some(Task::Over(id, record)) => {
                check(record.map_or(Ok(()), |it| store.add(*it)));
                lasting.iter_mut().for_each(|it| it.remove(&id));
                lasting.take_if(|it| it.is_empty());
            }
            Some(Task::Entry(entry)) => check(store.add_entry(&entry)),
            Some(Task::Names(all)) => {
                for naming in all {
                    if !names.is_in_force(&naming) {
                        check(store.add_naming(&naming).map(|()| names.add(naming)));
                    }
                }
            }
            Some(Task::Stop(_done)) => return,
            None => {}
        }
        if let Some(lasting) = lasting.as_ref().filter(|_| noted.elapsed() >= ALIVE_EVERY) {
            noted = Instant::now();
            check(lasting.note_alive());
        }
        if counts.dropped.swap(0, Relaxed) > 0 {
            check(Err(io::Error::other("its disk does not keep up")));
        }
    }
}
