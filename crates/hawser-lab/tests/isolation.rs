//! What a hostile crane can cost, in virtual time and in the protocol's units of work.
//!
//! The attackers are those of `hawser bench neighbours`, which measures the same on real processes.

use std::net::{Ipv4Addr, SocketAddr};

use hawser::config::{DEFAULT_DEADLINE, System};
use hawser_lab::bench::neighbours::{Attack, Attacker, STREAM_NAME, Site, Target, ends, resolve};
use hawser_proto::{
    DropReason, Outbox, Received, RecvConfig, Relay, Time, TimeDelta, WallOffset, Work,
};
use hawser_sim::scenario::{Change, End, Preempted};
use hawser_sim::time::MILLI;
use hawser_sim::world::{Datagram, World};
use hawser_testkit::known_bug;
use hawser_worker::testing::TestEnd;

const DURATION: TimeDelta = TimeDelta::from_secs(2);
const HOME: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 1);
const CRANE: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// With the slice that a worker allows before it, this keeps a neighbour's wait under 1 ms.
const LONGEST_CALL: Work = Work::from_micros(600);

/// The protocol's side of a centre or a relay.
trait Victim {
    fn handle(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), DropReason>;
    /// Returns when to poll again.
    fn poll(&mut self, now: Time, outbox: &mut Outbox) -> Time;
    /// The work so far, and how much has been dropped to bound it.
    fn counters(&self) -> (Work, u64);
}

impl Victim for TestEnd {
    fn handle(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
        _: &mut Outbox,
    ) -> Result<(), DropReason> {
        self.handle_datagram(now, from, datagram)
    }

    fn poll(&mut self, now: Time, outbox: &mut Outbox) -> Time {
        self.poll_transmit(now, outbox);
        while self.poll_event(now).is_some() {}
        self.next_wakeup()
    }

    fn counters(&self) -> (Work, u64) {
        let stats = self.stats();
        (stats.work, stats.over_budget)
    }
}

impl Victim for Relay {
    fn handle(
        &mut self,
        now: Time,
        from: SocketAddr,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        self.handle_datagram(now, Received::new(from, now, datagram), outbox)
    }

    fn poll(&mut self, now: Time, outbox: &mut Outbox) -> Time {
        self.end_turn(now, outbox);
        now + if self.is_behind() { TimeDelta::from_micros(1) } else { DURATION }
    }

    fn counters(&self) -> (Work, u64) {
        (self.stats().work, self.stats().over_budget)
    }
}

/// What an attack cost.
#[derive(Debug)]
struct Cost {
    /// The work, as a share of one thread.
    share: f64,
    longest_call: Work,
    over_budget: u64,
}

fn play(attack: Attack) -> Cost {
    let (site, start) = (Site::new(HOME), Time::from_nanos(1_000_000_000));
    let [own, other] = ends(&site, attack.target(), 2, CRANE, attack.paths(), attack.mtu());
    let ((own, addresses), (other, _)) = (resolve(own).unwrap(), resolve(other).unwrap());
    let is_relay = attack.target() == Target::Relay;
    let mut attacker = Attacker::new(attack, &own, is_relay.then_some(&other));
    let mut victim: Box<dyn Victim> = if is_relay {
        let config = site.relay().resolve(&System::beside("".as_ref())).unwrap().config;
        Box::new(Relay::new(config, [3; 32], WallOffset(0)))
    } else {
        let mut centre = TestEnd::new(other, [3; 32], start);
        let stream = RecvConfig {
            name: STREAM_NAME.into(),
            deadline: DEFAULT_DEADLINE,
            delivery: Default::default(),
        };
        centre.add_receiver(start, stream).unwrap();
        Box::new(centre)
    };

    let (mut now, mut longest_call) = (start, Work(0));
    let (mut sent, mut answers) = (Outbox::default(), Outbox::default());
    let mut measure = |victim: &mut dyn Victim, call: &mut dyn FnMut(&mut dyn Victim)| {
        let before = victim.counters().0;
        call(victim);
        longest_call = longest_call.max(Work(victim.counters().0.0 - before.0));
    };
    while now < start + DURATION {
        let attacker_at = attacker.poll(now, &mut sent);
        for (transmit, datagram) in sent.iter() {
            let from = addresses[transmit.socket];
            measure(&mut *victim, &mut |it| _ = it.handle(now, from, datagram, &mut answers));
        }
        sent.clear();
        let mut victim_at = now;
        measure(&mut *victim, &mut |it| victim_at = it.poll(now, &mut answers));
        for (_, datagram) in answers.iter() {
            attacker.handle(now, site.relay().listen, datagram, &mut sent);
        }
        answers.clear();
        assert!(victim_at > now, "{attack:?} makes its target spin");
        now = attacker_at.min(victim_at).max(now);
    }
    let (work, over_budget) = victim.counters();
    let cost =
        Cost { share: work.0 as f64 / DURATION.as_nanos() as f64, longest_call, over_budget };
    println!("{attack:?}: {cost:?}");
    cost
}

fn attacks_on(target: Target) -> impl Iterator<Item = Attack> {
    Attack::ALL.into_iter().map(|(attack, _)| attack).filter(move |it| it.target() == target)
}

/// The most that a budget allows over [`DURATION`]: its rate, and its depth once.
fn allowed(share: f64, depth_s: f64) -> f64 {
    share * (1.0 + depth_s / DURATION.as_secs_f64()) + 0.001
}

#[test]
fn no_attack_takes_more_than_its_share_of_a_centres_thread_or_holds_it_for_long() {
    // Three paths of 45 Mbit/s, as in `docs/runtime.md`.
    let share = allowed(0.27, 0.5) + 3.0 * allowed(0.05, 0.1);
    for attack in attacks_on(Target::Receiver) {
        let cost = play(attack);
        assert!(cost.share <= share && cost.longest_call <= LONGEST_CALL, "{attack:?}: {cost:?}");
        // Otherwise the attack has lost its effect, and shows nothing.
        let is_cheap = matches!(
            attack,
            Attack::Handshakes
                | Attack::PackedRecords
                | Attack::ShortRecords
                | Attack::HighWaterMarks
                | Attack::StreamFrames
        );
        let is_effective = cost.over_budget > 0 && cost.longest_call > Work::from_micros(100);
        assert!(is_cheap || is_effective, "{attack:?}: {cost:?}");
    }
}

#[test]
fn no_attack_takes_more_than_its_share_of_a_relays_thread_or_holds_it_for_long() {
    for attack in attacks_on(Target::Relay) {
        let (cost, share) = (play(attack), allowed(0.18, 0.04));
        assert!(cost.share <= share && cost.longest_call <= LONGEST_CALL, "{attack:?}: {cost:?}");
        let recodes = matches!(attack, Attack::ScatteredRepairs | Attack::ScatteredOnEightPaths);
        let is_effective = cost.over_budget > 0 && cost.longest_call > Work::from_micros(100);
        assert!(!recodes || is_effective, "{attack:?}: {cost:?}");
    }
}

/// How many of 250 messages a neighbour on the centre's thread loses, in a second of the attack if there is one.
fn lost_by_a_neighbour(attack: Option<Attack>, preempted: Option<Preempted>) -> u64 {
    // The second connection's sender.
    const HOSTILE: usize = 2;
    let path = |name| {
        format!(
            "[[paths]]\nname = '{name}'\nrate_mbit = 45\nrelays = 0
            near = {{ delay_ms = 0.1 }}\nfar = {{ delay_ms = 0.1 }}\n"
        )
    };
    let text = format!(
        "about = 'A test.'\nseed = 1\nseconds = 10\ndeadline_ms = 60
        [[streams]]\ncount = 2\ntraffic = 'steady'\npps = 1\nbytes = 64
        [[streams.also]]\nname = '{STREAM_NAME}'\ntraffic = 'steady'\npps = 1\nbytes = 64
        {}[receiver_thread]\nconnections = 2",
        ["a", "b", "c"].map(path).concat()
    );
    let mut world = World::new(&text.parse().unwrap_or_else(|error| panic!("{error}")), 0..2);
    world.record();
    world.start_clock();
    let honest = (0..world.ends.len()).filter(|&end| end != HOSTILE);
    honest.for_each(|end| world.change_end(end, Change::Restart));
    world.run_until(world.now() + 1_000 * MILLI);
    world.thread_keys(End::Receiver).preempted = preempted;

    let mut attacker = attack.map(|it| Attacker::new(it, &world.ends[HOSTILE].config, None));
    let (addresses, mut sent) = ([0, 1, 2].map(|it| world.address(HOSTILE, it)), Outbox::default());
    for millis in 0..2_000 {
        if (500..1_500).contains(&millis) && millis % 4 == 0 {
            world.send(0, 1_000);
        }
        let heard = world.tap_mut().capture.replace(Vec::new()).unwrap_or_default();
        if let Some(attacker) = &mut attacker {
            let now = Time::from_nanos(world.now());
            for it in heard.iter().filter(|it| addresses.contains(&it.to)) {
                attacker.handle(now, it.from, &it.bytes, &mut sent);
            }
            attacker.poll(now, &mut sent);
        }
        for (transmit, bytes) in sent.iter() {
            let (from, to) = (addresses[transmit.socket], transmit.to);
            _ = world.inject(&Datagram { from, to, bytes: bytes.into() });
        }
        sent.clear();
        world.run_until(world.now() + MILLI);
    }
    let verdict = world.checkers().next().unwrap().verdict();
    assert_eq!(verdict.breaches(), 0, "{:?}", verdict.examples);
    verdict.lost + verdict.late_reported
}

#[test]
fn wide_repairs_cost_a_neighbour_nothing_on_a_fifth_of_a_core() {
    let attack = Some(Attack::WideRepairs);
    let fifth = Some(Preempted { for_ms: 12.0, every_ms: 15.0, interrupts: false });
    assert_eq!([lost_by_a_neighbour(None, fifth), lost_by_a_neighbour(attack, None)], [0, 0]);
    let lost = lost_by_a_neighbour(attack, fifth);
    known_bug("D12", "are lost", || assert!(lost == 0, "{lost} are lost"));
}
