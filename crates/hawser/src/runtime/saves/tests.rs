//! Commands for many cranes.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::{fs, thread};

use hawser_proto::TimeDelta;
use hawser_testkit::{TIMEOUT, eventually, reserve_address};

use super::*;
use crate::runtime::handover::Command;
use crate::runtime::peer::{Key, key};
use crate::runtime::pool::OnPanic;
use crate::runtime::{Engine, clock};
use crate::{Error, HandoverError, PathBuilder, PeerBuilder, Role, generate_key};

const MS: TimeDelta = TimeDelta::from_millis(1);

#[test]
fn saves_lengthen_a_turn_by_half_and_one_save_at_most_and_all_are_made_in_order() {
    for turn in [TimeDelta::ZERO, MS, MS * 40] {
        let (mut saves, mut saved) = (Saves::default(), Vec::new());
        (0..4_000).for_each(|it| saves.push(ConnectionHandle(it)));
        while !saves.is_empty() {
            let clock = Cell::new(Time::default() + turn);
            let save = |it: ConnectionHandle| {
                saved.push(it.0);
                clock.set(clock.get() + MS);
            };
            saves.run_slice(Time::default(), || clock.get(), save);
            let slice = clock.get() - Time::default() - turn;
            assert!(((turn / 2).max(MS)..=turn / 2 + MS).contains(&slice), "{turn:?}");
        }
        assert!(saved.into_iter().eq(0..4_000));
    }
}

/// A console on one thread, whose cranes are all switched off.
struct Console {
    engine: Option<Engine>,
    names: Vec<String>,
    keys: Vec<Key>,
    directory: tempfile::TempDir,
}

impl Console {
    fn new(cranes: u32) -> Self {
        let (directory, address) = (tempfile::tempdir().unwrap(), reserve_address());
        let [own, other] = [(); 2].map(|()| generate_key().unwrap());
        let peer = |id| {
            let name = format!("crane-{id}");
            let peer = PeerBuilder::new(&name, Role::Initiator, id, &own, other.public());
            let mut peer = peer.path(PathBuilder::connect("fibre", address)).build().unwrap();
            peer.file = Some(directory.path().join(name));
            peer
        };
        let peers = Vec::from_iter((1..=cranes).map(peer));
        let (names, keys) = peers.iter().map(|it| (it.name.clone(), key(it))).unzip();
        let engine = Engine::start(NonZeroUsize::new(1), peers, OnPanic::Unwind, || Ok(Vec::new()));
        Self { engine: Some(engine.unwrap()), names, keys, directory }
    }
}

impl Drop for Console {
    fn drop(&mut self) {
        self.engine = None;
        traces(self.directory.path()).keys().for_each(|it| _ = fs::remove_file(it));
    }
}

/// Those of the peers whose files are in this directory, and what they say.
fn traces(directory: &Path) -> BTreeMap<PathBuf, String> {
    let all = fs::read_dir("/dev/shm").unwrap().flatten().map(|it| it.path());
    let all = all.filter(|it| it.to_string_lossy().contains("hawser-trace-"));
    let texts = all.filter_map(|it| Some((it.clone(), fs::read_to_string(it).ok()?)));
    texts.filter(|(_, text)| text.contains(directory.to_str().unwrap())).collect()
}

fn releases(directory: &Path) -> usize {
    traces(directory).values().filter(|it| it.contains("released")).count()
}

#[test]
fn a_release_is_saved_after_its_frame_has_had_a_turn_and_before_its_outcome_or_its_peers_end() {
    const CRANES: usize = 40;
    for removes in [false, true] {
        let console = Console::new(CRANES as u32);
        let (keys, directory) = (console.keys.clone(), console.directory.path().to_owned());
        let control = &console.engine.as_ref().unwrap().control;
        let started = control.call(keys[0], move |worker| {
            let command = Command::Release(clock::now().into());
            let outcomes = Vec::from_iter(keys.iter().map(|&it| worker.command(it, command, true)));
            let saved_at_once = releases(&directory);
            keys.iter().filter(|_| removes).for_each(|&it| worker.remove_peer(it));
            (outcomes, saved_at_once)
        });
        let (outcomes, saved_at_once) = started.unwrap();
        assert_eq!(saved_at_once, 0);
        outcomes.into_iter().for_each(|it| _ = it.unwrap().recv_timeout(TIMEOUT).unwrap());
        assert_eq!(releases(console.directory.path()), CRANES);
    }
}

#[test]
fn a_programs_take_of_many_cranes_has_only_some_under_way_at_a_time() {
    const CRANES: usize = 130;
    let console = Console::new(CRANES as u32);
    let control = &console.engine.as_ref().unwrap().control;
    let mut names = Vec::from_iter(console.names.iter().map(String::as_str));
    // A console does not repeat its release during a take.
    control.release(&names);
    names.extend(["nobody", "nobody"]);
    let outcomes = thread::scope(|scope| {
        let take = scope.spawn(|| control.take(&names, None));
        eventually("it has ended", || {
            let keys = console.keys.clone();
            let under_way = control.call(keys[0], move |worker| {
                keys.iter().filter(|&&it| !worker.connection(it).is_releasing()).count()
            });
            assert!(under_way.unwrap() < CRANES);
            take.is_finished()
        });
        take.join().unwrap()
    });
    assert_eq!(outcomes.len(), names.len());
    for (outcome, name) in outcomes.into_iter().zip(names) {
        match outcome {
            Err(Error::NoPeer(peer)) => assert_eq!((peer.as_str(), name), ("nobody", "nobody")),
            Err(Error::Handover { peer, cause: HandoverError::NoAnswer }) => assert_eq!(peer, name),
            other => panic!("{name}: {other:?}"),
        }
    }
}
