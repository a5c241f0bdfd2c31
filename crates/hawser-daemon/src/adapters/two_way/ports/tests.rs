//! The lives of a process, on a made-up host. The tests do the keeper's work themselves.

use std::collections::HashSet;
use std::fs;

use tempfile::TempDir;

use super::*;

/// From when a port is taken until it is free, if the process dies at once.
const HELD_FOR: TimeDelta = TimeDelta::from_secs(130);

struct Host {
    memory: TempDir,
    disk: TempDir,
}

struct Life {
    ports: Ports,
    keeper: Keeper,
}

impl Ports {
    pub fn for_first_start(directory: &Path, at: Time) -> Self {
        Self::with_keeper(directory, None, Some(directory), at).unwrap().0
    }
}

impl Host {
    fn new() -> Self {
        hawser_io::raise_file_limit().unwrap();
        hawser_testkit::isolate();
        hawser_testkit::outlast_boot();
        Self { memory: TempDir::new().unwrap(), disk: TempDir::new().unwrap() }
    }

    fn boot(&mut self) {
        self.memory = TempDir::new().unwrap();
    }

    fn start(&self, now: Time) -> Life {
        self.start_with(Some(self.disk.path()), now)
    }

    fn start_with(&self, state_directory: Option<&Path>, now: Time) -> Life {
        let (ports, keeper, _) =
            Ports::with_keeper(self.memory.path(), None, state_directory, now).unwrap();
        Life { ports, keeper }
    }

    fn record(&self) -> PathBuf {
        fs::read_dir(&self.disk).unwrap().map(|it| it.unwrap().path()).min().unwrap()
    }
}

impl Life {
    /// As many ports as it gives, up to `count`.
    fn take(&mut self, count: usize, now: Time) -> HashSet<u16> {
        let mut next = || {
            self.ports
                .take(now)
                .or_else(|| self.keeper.maintain(now).map(|()| self.ports.take(now)).unwrap())
        };
        std::iter::from_fn(&mut next).take(count).collect()
    }
}

#[test]
fn no_port_is_used_again_soon_even_after_a_restart() {
    let (host, mut used) = (Host::new(), HashSet::new());
    // A port that another program was found to have is held back too. In a network of the test's own there is none.
    let mut busy = 0;
    for _ in 0..4 {
        let Life { ports, .. } = host.start(now());
        assert_eq!(ports.inherited_count(now()), used.len() + busy);
        assert!(ports.inherited_count(now() + QUARANTINE) <= busy);
        assert_eq!(ports.inherited_count(now() + HELD_FOR), 0);
        let table = &ports.shared.table;
        for _ in 0..500 {
            let flow = ports.bind(([127, 0, 0, 1], 0).into(), &Options::default()).unwrap();
            let port = flow.socket.local_addr().port();
            assert!(used.insert(port) && !table.is_free(now() + QUARANTINE, port).unwrap());
            drop(flow);
            assert!(table.is_free(now() + QUARANTINE, port).unwrap());
        }
        busy += READY - ports.shared.ready.lock().len() - 500;
    }
}

#[test]
fn boots_in_quick_succession_forget_no_port_of_any_process() {
    let (mut host, mut used, now) = (Host::new(), HashSet::new(), now());
    // A later boot may have fewer processes, and then more again.
    for processes in [2, 1, 2] {
        host.boot();
        for life in &mut Vec::from_iter((0..processes).map(|_| host.start(now))) {
            let ports = life.take(2_000, now);
            assert!(
                ports.len() == 2_000 && ports.is_disjoint(&used) && life.keeper.alarms.is_empty()
            );
            used.extend(ports);
        }
    }
}

#[test]
fn crashes_use_up_no_ports() {
    let (host, now) = (Host::new(), now());
    for crashes in 0..40 {
        let mut life = host.start(now);
        assert_eq!((life.ports.inherited_count(now), life.take(1, now).len()), (crashes, 1));
    }
}

#[test]
fn the_record_shrinks_after_a_rush() {
    let (mut host, now) = (Host::new(), now());
    let (mut life, later) = (host.start(now), now + HELD_FOR);
    life.take(10_000, now);
    life.keeper.maintain(now).and_then(|()| life.keeper.maintain(later)).unwrap();
    drop(life);
    host.boot();
    assert!(host.start(later).ports.inherited_count(later) <= READY);
}

#[test]
fn a_port_that_has_left_its_quarantine_still_comes_after_those_that_were_never_used() {
    let (host, mut now, mut used) = (Host::new(), now(), HashSet::new());
    let mut life = host.start(now);
    for round in 1..=10 {
        used.extend(life.take(1_000, now));
        assert_eq!(used.len(), round * 1_000);
        now += HELD_FOR;
    }
}

#[test]
fn with_no_record_every_port_waits_two_minutes_once_in_each_boot() {
    let (host, now) = (Host::new(), now());
    for start in [now, now + QUARANTINE / 2] {
        let mut life = host.start_with(None, start);
        assert_eq!((life.take(1, start).len(), life.keeper.alarms.len()), (0, 1));
    }
    let later = now + QUARANTINE;
    assert_eq!(host.start_with(None, later).take(3_000, later).len(), 3_000);
}

#[test]
fn after_a_damaged_record_every_port_waits_two_minutes() {
    let (mut host, now) = (Host::new(), now());
    // The second file stays behind, and must not hold up every later start.
    drop([host.start(now), host.start(now)]);
    for file in fs::read_dir(&host.disk).unwrap().map(|it| it.unwrap().path()) {
        fs::write(&file, vec![0; fs::read(&file).unwrap().len()]).unwrap();
    }
    host.boot();
    assert!(host.start(now).keeper.alarms[0].contains("damaged"));
    assert_eq!(host.start(now).take(1, now).len(), 0);
    assert_eq!(host.start(now + QUARANTINE).take(1, now + QUARANTINE).len(), 1);
}

#[test]
fn while_the_disk_fails_only_the_ports_of_the_old_record_are_used() {
    let (mut host, now) = (Host::new(), now());
    let mut life = host.start(now);
    let (record, aside) = (host.record(), host.memory.path().join("aside"));
    fs::copy(&record, &aside).and_then(|_| fs::remove_file(&record)).unwrap();
    fs::create_dir(&record).unwrap();
    let used = life.take(3_000, now);
    assert_eq!((used.len(), life.keeper.alarms.len()), (READY, 1));
    assert_eq!(life.take(3_000, now + HELD_FOR), used);

    drop(life);
    fs::remove_dir(&record).and_then(|()| fs::copy(&aside, &record)).unwrap();
    host.boot();
    assert!(host.start(now).take(10_000, now).is_disjoint(&used));
}

/// As on a host whose state directory is in memory. The clock starts at zero with each boot.
#[test]
fn after_a_boot_that_has_emptied_the_state_directory_every_port_waits_out_two_minutes() {
    let (mut host, boot) = (Host::new(), Time::default());
    let (soon, later) = (boot + TimeDelta::from_secs(20), boot + TimeDelta::from_secs(121));
    let mut life = host.start(soon);
    assert_eq!((life.take(1, soon).len(), life.keeper.alarms.len()), (0, 1));
    assert_eq!(host.start(soon).take(1, soon).len(), 0);
    assert_eq!(life.take(3_000, later).len(), 3_000);

    // Where the record lasts, the next boot costs no wait.
    drop(life);
    host = Host::new();
    drop(host.start(later));
    host.boot();
    let mut life = host.start(soon);
    assert_eq!((life.take(1, soon).len(), life.keeper.alarms.len()), (1, 0));
}

#[test]
fn processes_that_share_no_file_use_no_stand_in_port_again_within_four_minutes() {
    hawser_testkit::isolate();
    let (mut taken_at, mut count) = (std::collections::HashMap::new(), 0);
    let mut processes = [(); 2].map(|()| StandInPorts::new());
    for second in 0..1_000 {
        let now = Time::default() + TimeDelta::from_secs(second);
        if second % 50 == 0 {
            processes[second as usize / 50 % 2] = StandInPorts::new();
            // The child of another test may have a copy of the old claim for a moment.
            hawser_testkit::eventually("one has it", || {
                processes.iter_mut().any(|it| it.claim(now))
            });
        }
        for process in &mut processes {
            for port in std::iter::from_fn(|| process.take(now, 0)) {
                let last = taken_at.insert(port, now);
                assert!(second > 120 && last.is_none_or(|it| now - it >= QUARANTINE * 2));
                count += 1;
            }
        }
    }
    assert!(count > 10_000, "{count}");
}

#[test]
fn an_unknown_past_outlasts_the_table_until_two_minutes_are_over() {
    let (mut host, now) = (Host::new(), now());
    for _ in 0..3 {
        assert!(host.start(now).ports.needs_stand_ins(now));
        host.boot();
    }
    // In a directory of its own, since the child of another test may still have a copy of a record's lock.
    let (mut host, later) = (Host::new(), now + QUARANTINE);
    host.start(now).keeper.maintain(later).unwrap();
    host.boot();
    assert!(!host.start(later).ports.needs_stand_ins(later));
}

#[test]
fn an_entry_with_ever_new_clients_leaves_stand_in_ports_for_the_others() {
    hawser_testkit::isolate();
    for entries in [2, 1_000] {
        let (mut ports, mut now) = (StandInPorts::new(), Time::default() + QUARANTINE);
        ports.share_among(entries);
        hawser_testkit::eventually("it has the claim", || ports.claim(now));
        let mut greedy = 0;
        for modest in 0..200 {
            now += TimeDelta::from_millis(500);
            while ports.take(now, greedy).is_some() {
                greedy += 1;
            }
            assert!(ports.take(now, modest).is_some(), "client {modest} has no port");
        }
        assert!(greedy > 500, "{greedy}");
    }
}
