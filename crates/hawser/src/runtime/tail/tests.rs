use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hawser_proto::{Console, PrivateKey, Role};

use super::*;
use crate::runtime::backlog::only;
use crate::{PathBuilder, PeerBuilder};

fn peer() -> PeerSettings {
    let [key, other] = [1, 2].map(|it| PrivateKey::from_bytes([it; 32]));
    let peer = PeerBuilder::new("peer", Role::Initiator, 1, &key, other.public());
    peer.path(PathBuilder::connect("fibre", "127.0.0.1:1")).build().unwrap()
}

fn begin(tail: &Tail, epoch: Epoch) {
    tail.follow(&Event::Connection(ConnectionEvent::NewEpoch(epoch)));
}

fn end(tail: &Tail, epoch: Epoch, Range { start: confirmed, end: next }: Range<Seq>) {
    tail.follow(&Event::Connection(ConnectionEvent::EpochEnded {
        epoch,
        next,
        confirmed,
        clean: false,
    }));
}

fn unreported(tail: &Tail, epoch: Epoch, next: Seq) -> Vec<Range<Seq>> {
    let mut runs = Vec::new();
    tail.report_end(epoch, next, |it| runs.push(it));
    runs
}

/// Nothing of the process runs any more, and its notes stay as they are. Returns the next run's.
fn crash(tail: Tail) -> Tail {
    tail.present.take().into_iter().for_each(Note::keep);
    Ends::of(&tail.notebook).iter().for_each(|it| in_hand::sort_out(&tail.notebook, it));
    tail.shown.store(0, Relaxed);
    tail.sibling()
}

fn after_a_boot(direction: Direction) -> Tail {
    Tail::in_notebook(Notebook::default(), direction, false)
}

#[test]
fn a_receiver_reports_the_last_numbers_once_although_empty_epochs_have_come_between() {
    let tail = Tail::new(&peer(), &StreamSettings::new("tail", Direction::Receive));
    for (epoch, next) in [(Epoch(1), Seq(100)), (Epoch(2), Seq(0)), (Epoch(3), Seq(0))] {
        begin(&tail, epoch);
        end(&tail, epoch, next..next);
    }
    for (epoch, first) in [(Epoch(1), Seq(100)), (Epoch(3), Seq(0)), (Epoch(2), Seq(0))] {
        assert_eq!(unreported(&tail, epoch, Seq(150)), [first..Seq(150)]);
        assert_eq!(unreported(&tail, epoch, Seq(150)), []);
        assert_eq!(unreported(&tail, epoch, Seq(160)), [Seq(150)..Seq(160)]);
    }
}

/// A gateway's receiver is given numbers in any order, hands some over, and crashes at any step.
#[test]
fn after_a_crash_each_number_has_been_reported_or_may_have_left_or_else_is_lost() {
    let peer = peer();
    for seed in 0..2_000 {
        let stream = StreamSettings::new(&format!("crash-{seed}"), Direction::Receive);
        let (mut rng, epoch) = (fastrand::Rng::with_seed(seed), Epoch(seed));
        let (mut tail, notebook) = (Tail::new(&peer, &stream), Notebook::of(&peer, &stream));
        (tail.notes_hand_overs, tail.has_lanes) = (rng.u8(..4) > 0, rng.u8(..4) == 0);
        begin(&tail, epoch);
        let (mut to_come, disorder) = (Vec::from_iter(0..40), rng.choice([1, 8]).unwrap());
        to_come.sort_by_cached_key(|it| std::cmp::Reverse(it + rng.u64(..disorder)));
        let (mut batch, mut left) = (VecDeque::new(), Vec::new());
        for _ in 0..rng.u32(..120) {
            match rng.u8(..3) {
                0 => {
                    let Some(seq) = to_come.pop() else { break };
                    tail.give(only(Seq(seq)));
                    batch.push_back(seq);
                }
                1 => {
                    let place = if tail.has_lanes { rng.usize(..3) } else { 0 };
                    let Some(seq) = batch.remove(place) else { continue };
                    if tail.notes_hand_overs {
                        notebook.write(NoteKind::Unchecked, epoch, only(Seq(seq))).unwrap().keep();
                    }
                    left.push(seq);
                }
                _ if !tail.notes_hand_overs && !batch.is_empty() => {}
                _ => {
                    tail.close_gaps(Seq(to_come.iter().copied().min().unwrap_or(40)));
                    let held_from = batch.iter().min().map(|&it| Seq(it));
                    tail.settle(Some(Undelivered { held_from, ..Undelivered::none(epoch) }));
                }
            }
        }
        tail.present.take().unwrap().keep();
        // A start that fails changes nothing.
        drop(Tail::new(&peer, &stream));
        let lost = unreported(&Tail::new(&peer, &stream), epoch, Seq(40));
        let in_doubt = notebook.take(NoteKind::Unlogged);
        assert!(in_doubt.is_empty() || !tail.notes_hand_overs || left.is_empty(), "seed {seed}");
        for seq in 0..40 {
            let losses = lost.iter().filter(|it| it.contains(&Seq(seq))).count();
            let is_in_doubt = in_doubt.iter().any(|it| it.numbers().contains(&Seq(seq)));
            let expected = usize::from(!left.contains(&seq) && !is_in_doubt);
            assert_eq!(losses, expected, "seed {seed}, number {seq}");
        }
        notebook.take(NoteKind::Unchecked);
    }
}

/// A crane's epoch of this desk, with its place if that is told.
fn drive(tail: &Tail, number: u64, place: Option<(u64, u64)>, next: u64) -> Option<(u64, u64)> {
    let epoch = Epoch(5 << 48 | number);
    begin(tail, epoch);
    let last = place.and_then(|(run, before)| tail.set_place(epoch, Count { run, before }));
    end(tail, epoch, Seq(next)..Seq(next));
    last.map(|(epoch, end)| (epoch.0 & 0xff, end.0))
}

#[test]
fn an_epoch_ends_where_the_next_of_its_run_begins_less_what_has_come_between_and_also_after_a_crash()
 {
    let tail = after_a_boot(Direction::Receive);
    assert_eq!(drive(&tail, 1, Some((7, 100)), 10), None);
    drive(&tail, 2, None, 0);
    let tail = crash(tail);
    assert_eq!(drive(&tail, 3, Some((7, 130)), 4), Some((1, 30)));
    drive(&tail, 4, None, 5);
    assert_eq!(drive(&tail, 5, Some((7, 150)), 0), Some((3, 15)));
    assert_eq!(unreported(&tail, Epoch(5 << 48 | 4), Seq(9)), [], "epoch 3 has had those");
    assert_eq!(drive(&tail, 6, Some((8, 160)), 0), None);
    assert_eq!(drive(&tail, 7, Some((8, 159)), 0), None);
}

#[test]
fn a_runs_last_epoch_ends_at_its_total_once_no_more_of_it_can_come() {
    let (tail, total) = (after_a_boot(Direction::Receive), Count { run: 7, before: 130 });
    let ends =
        |tail: &Tail| [false, true].map(|it| tail.end_of_run(total, |_| it).map(|it| it.1.0));
    drive(&tail, 1, Some((7, 100)), 10);
    assert_eq!(ends(&tail), [None, Some(30)]);
    drive(&tail, 2, Some((8, 0)), 10);
    assert_eq!(ends(&tail), [Some(30); 2], "the same desk has begun another");
    let tail = after_a_boot(Direction::Receive);
    drive(&tail, 1, Some((7, 100)), 10);
    drive(&tail, 2, None, 3);
    assert_eq!(ends(&tail), [None; 2], "those three may be of either");
}

/// One crane and its two consoles. The calls are those of a worker, and any of them may be a process's last.
struct Port {
    sender: Tail,
    receivers: [Tail; 2],
    sessions: u64,
    /// The present epoch, whose name is its session's, and its console.
    epoch: Option<(Epoch, usize)>,
    /// The sender's numbers in it that are not confirmed, what it has told, and how far the receiver is if it has the epoch.
    numbers: Range<Seq>,
    told: Vec<EarlierEnd>,
    reached: Option<Seq>,
    sent: BTreeSet<(u64, u64)>,
    delivered: BTreeSet<(u64, u64)>,
    named: BTreeMap<(u64, u64), Fate>,
    /// The console of each epoch, and whether that has booted since.
    consoles: BTreeMap<u64, (usize, bool)>,
}

impl Port {
    fn take(&mut self, console: usize) {
        self.part();
        self.sessions += 1;
        let epoch = Epoch(self.sessions);
        self.receivers[console].begin_session(epoch.0);
        begin(&self.sender, epoch);
        let (session, console_id) = (epoch.0, Console::new(console as u8).unwrap());
        self.sender.set_address(Address { session, console: console_id, generation: 0 });
        (self.epoch, self.numbers, self.told) =
            (Some((epoch, console)), Seq(0)..Seq(0), self.sender.owed());
        self.consoles.insert(epoch.0, (console, false));
    }

    /// Each end that still has the epoch ends it.
    fn part(&mut self) {
        let Some((epoch, console)) = self.epoch.take() else { return };
        end(&self.sender, epoch, self.numbers.clone());
        self.reached.take().into_iter().for_each(|it| end(&self.receivers[console], epoch, it..it));
    }

    fn send(&mut self) {
        let Some((epoch, _)) = self.epoch else { return };
        self.sent.insert((epoch.0, self.numbers.end.0));
        self.numbers.end.0 += 1;
        self.sender.reach(self.numbers.end);
    }

    /// The receiver gets the control frames, and one message or its loss.
    fn deliver(&mut self, is_lost: bool) {
        let Some((epoch, console)) = self.epoch else { return };
        let tail = &self.receivers[console];
        let next = self.reached.get_or_insert_with(|| {
            tail.use_session(Some(epoch.0));
            begin(tail, epoch);
            Seq(0)
        });
        for &end in &self.told {
            assert_eq!(self.consoles[&end.epoch].0, console);
            tail.report_unconfirmed(end, |fate, it| {
                self.named.extend((it.start.0..it.end.0).map(|seq| ((end.epoch, seq), fate)))
            });
        }
        if *next < self.numbers.end {
            tail.give(only(*next));
            match is_lost {
                true => _ = self.named.insert((epoch.0, next.0), Fate::Lost),
                false => _ = self.delivered.insert((epoch.0, next.0)),
            }
            tail.settle(None);
            next.0 += 1;
        }
    }

    fn tally(&mut self) {
        if let Some(next) = self.reached {
            self.numbers.start = next;
            self.sender.confirm(next);
        }
    }

    /// It ends when the console has heard all that it is owed.
    fn meet(&mut self, console: usize) {
        for _ in 0..2 {
            self.take(console);
            self.send();
            self.deliver(false);
            self.tally();
        }
    }

    fn restart_receiver(&mut self, console: usize, boots: bool) {
        let old = std::mem::replace(&mut self.receivers[console], after_a_boot(Direction::Receive));
        if boots {
            self.consoles.values_mut().for_each(|it| it.1 |= it.0 == console);
        } else {
            self.receivers[console] = crash(old);
        }
        if self.epoch.is_some_and(|it| it.1 == console) {
            self.reached = None;
            // The sender has yet to notice.
            self.send();
            self.part();
        }
    }
}

#[test]
fn whoever_is_killed_between_any_two_steps_each_message_has_one_true_outcome() {
    let mut fates = [0; 2];
    for seed in 0..5_000 {
        let (mut rng, (sessions, epoch, numbers, told, reached, sent, delivered, named, consoles)) =
            (fastrand::Rng::with_seed(seed), Default::default());
        let (sender, receivers) =
            (after_a_boot(Direction::Send), [Direction::Receive; 2].map(after_a_boot));
        let mut port = Port {
            sender,
            receivers,
            sessions,
            epoch,
            numbers,
            told,
            reached,
            sent,
            delivered,
            named,
            consoles,
        };
        // A receiver remembers no more sessions, and a sender no more epochs with the two that follow.
        while port.sessions < MOST_SESSIONS as u64 - 1 {
            match rng.u8(..24) {
                0..8 => port.send(),
                8..15 => port.deliver(rng.u8(..5) == 0),
                15..18 => port.tally(),
                18..20 => port.take(rng.usize(..2)),
                20 => port.part(),
                21 => {
                    port.sender =
                        crash(std::mem::replace(&mut port.sender, after_a_boot(Direction::Send)))
                }
                _ => port.restart_receiver(rng.usize(..2), rng.u8(..3) == 0),
            }
            if port.sender.present.borrow().is_none() {
                port.part();
            }
        }
        (0..2).for_each(|console| port.meet(console));
        for message in &port.sent {
            let (is_delivered, has_booted) =
                (port.delivered.contains(message), port.consoles[&message.0].1);
            let is_true = match port.named.get(message) {
                None => is_delivered,
                Some(Fate::Lost) => !is_delivered,
                Some(Fate::Unknown) => has_booted,
            };
            assert!(is_true, "seed {seed}: {message:?} is {:?}", port.named.get(message));
        }
        assert!(port.named.keys().all(|it| port.sent.contains(it)), "seed {seed}");
        assert_eq!(
            Ends::of(&port.sender.notebook).iter().count(),
            0,
            "seed {seed}: nothing is owed"
        );
        port.named.values().for_each(|it| fates[usize::from(*it == Fate::Lost)] += 1);
    }
    assert!(fates.iter().all(|&it| it > 1_000), "{fates:?}");
}

#[test]
fn ends_that_are_told_again_and_again_are_reported_once_however_many_epochs_it_remembers() {
    let (tail, mut reports) = (after_a_boot(Direction::Receive), 0);
    (1..20).for_each(|it| _ = drive(&tail, it, None, 1));
    for epoch in (100..100 + MOST_TOLD as u64).cycle().take(20) {
        let end = EarlierEnd { epoch, session: 1, confirmed: Seq(0), next: Seq(5) };
        tail.report_unconfirmed(end, |_, _| reports += 1);
    }
    assert_eq!(reports, MOST_TOLD);
}

#[test]
fn another_host_with_the_same_console_neither_doubts_nor_settles_an_end() {
    let sender = after_a_boot(Direction::Send);
    let hosts = [Direction::Receive; 2].map(after_a_boot);
    let mut reports = Vec::new();
    for (generation, host, numbers) in [(0, 0, 3..10), (1, 1, 5..5), (2, 0, 5..5)] {
        let (epoch, numbers) =
            (Epoch(u64::from(generation) + 1), Seq(numbers.start)..Seq(numbers.end));
        [&sender, &hosts[host]].into_iter().for_each(|it| begin(it, epoch));
        sender.set_address(Address { session: epoch.0, console: Console::FIRST, generation });
        for told in sender.owed() {
            hosts[host].report_unconfirmed(told, |fate, it| reports.push((host, fate, it)));
        }
        end(&hosts[host], epoch, numbers.start..numbers.start);
        end(&sender, epoch, numbers);
    }
    assert_eq!(reports, [(0, Fate::Lost, Seq(3)..Seq(10))]);
}

#[test]
fn an_end_that_an_idle_sender_tells_through_many_takes_is_never_put_in_doubt() {
    let (tail, mut reports) = (after_a_boot(Direction::Receive), Vec::new());
    drive(&tail, 1, None, 13);
    for epoch in 2..30 {
        drive(&tail, epoch, None, 0);
        let end = EarlierEnd { epoch: 5 << 48 | 1, session: 1, confirmed: Seq(0), next: Seq(18) };
        tail.report_unconfirmed(end, |fate, it| reports.push((fate, it)));
    }
    assert_eq!(reports, [(Fate::Lost, Seq(13)..Seq(18))]);
}

#[test]
fn a_far_end_that_returns_after_many_others_has_its_last_numbers_named_as_lost() {
    let (sender, receiver) = (after_a_boot(Direction::Send), after_a_boot(Direction::Receive));
    let address = |console| Address { session: 1, console, generation: 0 };
    let [absent, other] = [0, 1].map(|it| Console::new(it).unwrap());
    for (epoch, console) in (1..100).map(|it| (Epoch(it), if it == 1 { absent } else { other })) {
        [&sender, &receiver].into_iter().for_each(|it| begin(it, epoch));
        sender.set_address(address(console));
        receiver.set_far_end(FarEnd::Console(console));
        end(&sender, epoch, Seq(2)..Seq(9));
        end(&receiver, epoch, Seq(4)..Seq(4));
    }
    begin(&sender, Epoch(100));
    sender.set_address(address(absent));
    let mut reports = Vec::new();
    for told in sender.owed() {
        receiver.report_unconfirmed(told, |fate, it| reports.push((told.epoch, fate, it)));
    }
    assert_eq!(reports, [(1, Fate::Lost, Seq(4)..Seq(9))]);
    assert_eq!(receiver.ends().len(), MOST_TOLD * 2 + 1);
}

#[test]
fn an_epoch_that_a_drive_has_not_ended_yet_is_not_put_in_doubt() {
    let (own, epoch, mut reports) = (after_a_boot(Direction::Receive), Epoch(1), Vec::new());
    let (of_drive, told) =
        (own.sibling(), EarlierEnd { epoch: epoch.0, session: 0, confirmed: Seq(2), next: Seq(9) });
    begin(&of_drive, epoch);
    own.report_unconfirmed(told, |fate, it| reports.push((fate, it)));
    end(&of_drive, epoch, Seq(4)..Seq(4));
    own.report_unconfirmed(told, |fate, it| reports.push((fate, it)));
    assert_eq!(reports, [(Fate::Lost, Seq(4)..Seq(9))]);
}

#[test]
fn one_epoch_tells_all_the_ends_that_it_owes_however_many_no_generation_can_settle() {
    let (sender, mut told) = (after_a_boot(Direction::Send), BTreeSet::new());
    for generation in 1..=7 {
        let epoch = Epoch(generation.into());
        begin(&sender, epoch);
        sender.set_address(Address { session: epoch.0, console: Console::FIRST, generation });
        if generation < 7 {
            end(&sender, epoch, Seq(3)..Seq(10));
        }
    }
    for next in (1..=3).map(Seq) {
        told.extend(sender.owed().iter().map(|it| it.epoch));
        sender.reach(next);
        sender.confirm(next);
    }
    assert_eq!(told, (1..7).collect());
}
