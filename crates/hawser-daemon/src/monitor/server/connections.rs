//! A bounded table of HTTP connections that idle clients cannot fill.
//!
//! A new connection to a full table evicts one that is waiting for its client: the oldest of the
//! client that has the most. So a client that holds many connections only evicts its own. They also take turns
//! for their handshakes, so those use only a part of the thread.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// The time for a request to come, and again for its answer to be taken.
pub const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);
/// The time between two handshakes of one client.
const HANDSHAKE_EVERY: Duration = Duration::from_millis(2);

/// Who is at the other end of a connection.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Client {
    Address(IpAddr),
    User(u32),
}

/// Until when a connection waits for its client. There is none while it is *busy*, which is when the client waits.
type Deadline = watch::Sender<Option<Instant>>;

/// All of a client's connections share one.
type Turn = Arc<tokio::sync::Mutex<()>>;

/// Open connections, oldest first. Half of them may be busy.
#[derive(Clone)]
pub struct Connections {
    entries: Arc<Mutex<Vec<(Client, Deadline, Turn)>>>,
    capacity: usize,
    /// The last clients that have proved who they are, oldest first. They take no turns.
    known: Arc<Mutex<VecDeque<Client>>>,
}

/// One connection, which leaves its table when this is dropped.
pub struct Connection {
    table: Connections,
    deadline: Deadline,
    client: Client,
    turn: Turn,
}

impl Connections {
    pub fn new(capacity: usize) -> Self {
        Self { entries: Arc::default(), capacity, known: Arc::default() }
    }

    pub fn admit(&self, client: Client) -> Connection {
        let mut entries = self.entries.lock();
        if entries.len() >= self.capacity {
            let mut held = HashMap::<_, usize>::new();
            entries.iter().for_each(|&(client, ..)| *held.entry(client).or_default() += 1);
            let waiting = (0..entries.len()).filter(|&index| entries[index].1.borrow().is_some());
            let evicted = waiting.min_by_key(|&index| Reverse(held[&entries[index].0]));
            entries
                .remove(evicted.expect("half are not busy"))
                .1
                .send_replace(Some(Instant::now()));
        }
        let deadline = Deadline::new(Some(Instant::now() + CLIENT_TIMEOUT));
        let turn =
            entries.iter().rfind(|it| it.0 == client).map(|it| it.2.clone()).unwrap_or_default();
        entries.push((client, deadline.clone(), turn.clone()));
        Connection { table: self.clone(), deadline, client, turn }
    }
}

impl Connection {
    /// Its client has proved who it is.
    pub fn note_proof(&self) {
        let mut known = self.table.known.lock();
        known.retain(|&it| it != self.client);
        if known.len() == self.table.capacity {
            known.pop_front();
        }
        known.push_back(self.client);
    }

    /// Waits until its handshake may begin.
    pub async fn take_turn(&self) {
        let turn = self.turn.clone().lock_owned().await;
        if self.table.known.lock().contains(&self.client) {
            return;
        }
        tokio::spawn(async move {
            tokio::time::sleep(HANDSHAKE_EVERY).await;
            drop(turn);
        });
    }

    /// Keeps it from expiring. Returns false if it has been evicted, or too many are busy.
    pub fn set_busy(&self) -> bool {
        let entries = self.table.entries.lock();
        let busy = entries.iter().filter(|(_, deadline, _)| deadline.borrow().is_none()).count();
        let may = busy < self.table.capacity / 2
            && entries.iter().any(|(_, it, _)| it.same_channel(&self.deadline));
        may && self.deadline.send_replace(None).is_some()
    }

    /// Ends its being busy.
    pub fn wait_for_client(&self) {
        self.deadline.send_replace(Some(Instant::now() + CLIENT_TIMEOUT));
    }

    /// Runs `work`, unless its client is too slow or it is evicted.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut deadline = self.deadline.subscribe();
        let expiry = async {
            loop {
                let at = *deadline.borrow_and_update();
                match at {
                    Some(at) if timeout_at(at, deadline.changed()).await.is_err() => return,
                    Some(_) => {}
                    None => _ = deadline.changed().await,
                }
            }
        };
        tokio::select! { biased; done = work => Some(done), () = expiry => None }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.table.entries.lock().retain(|(_, it, _)| !it.same_channel(&self.deadline));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_client_that_has_not_proved_itself_waits_between_its_handshakes() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (_entered, table) = (runtime.enter(), Connections::new(16));
        table.admit(Client::User(1)).note_proof();
        let all = [1, 1, 2, 2].map(|it| table.admit(Client::User(it)));
        let context = &mut std::task::Context::from_waker(std::task::Waker::noop());
        let begins =
            all.each_ref().map(|it| std::pin::pin!(it.take_turn()).poll(context).is_ready());
        assert_eq!(begins, [true, true, true, false]);
    }

    #[test]
    fn a_flood_evicts_only_its_own_connections_and_never_a_busy_one() {
        let table = Connections::new(16);
        let admit = |user| table.admit(Client::User(user));
        let is_open = |connection: &Connection| {
            connection.set_busy().then(|| connection.wait_for_client()).is_some()
        };
        let (quiet, busy) = (admit(1), admit(2));
        assert!(busy.set_busy());
        let flood = Vec::from_iter((0..100).map(|_| admit(2)));
        busy.wait_for_client();
        assert!(is_open(&quiet) && is_open(&busy));
        assert_eq!(flood.iter().filter(|it| is_open(it)).count(), 14);
        assert_eq!(flood.iter().filter(|it| it.set_busy()).count(), 8);
    }
}
