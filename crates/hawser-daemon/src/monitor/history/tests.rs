//! The history, on made-up snapshots in made-up time.

use hawser::Direction;
use hawser::stats::{
    ClockSettings, Departure, Failures, PeerSnapshot, Period, ProtocolStats, Rank, StreamSnapshot,
};
use hawser_proto::{
    ConnectionId, ConnectionStats, Epoch, Obstacle, PathStats, Priority, Rate, RecvStats, Role,
    SendStats, TargetRate, Time, TimeDelta,
};

use super::History;
use crate::diagnosis::Fault;
use crate::monitor::{EndpointStatus, PathState, PathSummary};

fn at(seconds: u64) -> Time {
    Time::default() + TimeDelta::from_secs(seconds)
}

/// A healthy peer with three paths and one receive stream, and then whatever `change` does to it.
fn peer(name: &str, change: impl FnOnce(&mut ConnectionStats, &mut RecvStats)) -> PeerSnapshot {
    let mut path = PathStats::default();
    (path.send.state, path.recv.heard) = (hawser_proto::PathState::Active, true);
    let (link_up, survives_a_cut, paths) = (true, true, vec![path; 3]);
    let mut connection = ConnectionStats { link_up, survives_a_cut, paths, ..Default::default() };
    let mut video = RecvStats { epoch: Some(Epoch(1)), ..Default::default() };
    change(&mut connection, &mut video);
    let life = Period { arrived: video.received, lost: video.lost, ..Period::default() };
    let can_carry = connection.link_up;
    PeerSnapshot {
        seconds: Default::default(),
        incidents: 0,
        controller: None,
        uplinks: vec![Default::default(); connection.paths.len()],
        name: name.to_owned(),
        id: ConnectionId(1),
        role: Role::Initiator,
        keep_alive: hawser_proto::DEFAULT_KEEP_ALIVE,
        opened: at(0),
        tokens_expire: None,
        paths: ["fibre", "5g", "microwave"].map(String::from).into(),
        connection,
        streams: vec![StreamSnapshot {
            life,
            can_carry,
            ..stream("video", ProtocolStats::Receiver(video))
        }],
        closing: Vec::new(),
    }
}

fn stream(name: &str, protocol: ProtocolStats) -> StreamSnapshot {
    let deadline = TimeDelta::from_millis(60);
    StreamSnapshot {
        name: name.to_owned(),
        opened: at(0),
        life: Period::default(),
        can_carry: true,
        rank: Rank::Main,
        priority: Priority::Normal,
        clock: ClockSettings { deadline, has_min_delays: true, clock_error: None },
        protocol,
        failures: Failures::default(),
    }
}

fn sender(name: &str, change: impl FnOnce(&mut SendStats)) -> StreamSnapshot {
    let mut stats = SendStats { epoch: Some(Epoch(2)), ..Default::default() };
    change(&mut stats);
    stream(name, ProtocolStats::Sender(stats))
}

fn names(endpoint: &EndpointStatus) -> Vec<&str> {
    endpoint.peers.iter().map(|peer| &*peer.name).collect()
}

fn received_on(endpoint: &EndpointStatus, name: &str) -> PathSummary {
    let is_it = |path: &&PathSummary| path.name == name && path.direction == Direction::Receive;
    endpoint.paths.iter().find(is_it).unwrap().clone()
}

#[test]
fn totals_never_fall_though_peers_and_streams_come_and_go() {
    let mut history = History::default();
    let having = |name, received| peer(name, |_, video| video.received = received);
    let mut total = |now, peers: &[_]| history.update(at(now), peers).messages.received;
    assert_eq!(total(1, &[having("a", 100), having("b", 10)]), 110);
    assert_eq!(total(2, &[having("b", 20)]), 120);
    let mut new_stream = having("b", 5);
    new_stream.streams[0].opened = at(2);
    assert_eq!(total(3, &[new_stream]), 125);
    let new_peer = PeerSnapshot { opened: at(3), ..having("b", 2) };
    assert_eq!(total(4, &[new_peer]), 127);
}

#[test]
fn metered_bytes_are_those_of_metered_paths_in_both_directions() {
    let cranes = [("free", false), ("paying", true)].map(|(name, metered)| {
        peer(name, |it, _| {
            let path = &mut it.paths[0];
            (path.send.bytes, path.recv.bytes, path.metered) = (300, 7_000, metered);
        })
    });
    assert_eq!(History::default().update(at(1), &cranes).counts.metered_bytes, 7_300);
}

#[test]
fn a_path_is_counted_once_in_each_direction_however_many_streams_share_it() {
    let mut crane = peer("crane", |it, _| {
        (it.paths[0].send.bytes, it.paths[0].recv.bytes, it.over_budget) = (300, 7_000, 4);
    });
    crane.streams.extend(["commands", "voice"].map(|name| sender(name, |it| it.sent = 10)));
    let endpoint = History::default().update(at(1), &[crane]);
    let fibre = endpoint.paths.iter().filter(|path| path.name == "fibre");
    let fibre =
        fibre.map(|it| (it.direction, it.figures.counts.bytes, it.states[&PathState::Active]));
    assert!(fibre.eq([(Direction::Send, 300, 1), (Direction::Receive, 7_000, 1)]));
    assert_eq!((endpoint.counts.over_budget, endpoint.messages.sent), (4, 20));
}

#[test]
fn a_stream_is_judged_by_the_paths_in_its_own_direction_and_idle_is_no_trouble() {
    let mut crane = peer("crane", |it, _| {
        (it.idle, it.paths[0].send.state) = (true, hawser_proto::PathState::Down);
    });
    crane.streams.push(sender("commands", |_| {}));
    let endpoint = History::default().update(at(1), &[crane]);
    let troubles = Vec::from_iter(endpoint.streams().map(|it| (&*it.name, &*it.troubles)));
    assert_eq!(troubles, [("commands", &[Fault::Degraded][..]), ("video", &[])]);
    assert_eq!(endpoint.diagnoses, []);
}

#[test]
fn only_the_stream_whose_bursts_are_too_large_is_exposed_and_is_told_what_fits() {
    let target =
        TargetRate { rate: Rate(1), largest_burst: 46_000, survives_a_cut: false, missed_ppm: 0 };
    let camera = sender("camera", |it| {
        (it.is_exposed, it.is_bursty, it.target) = (true, true, Some(target))
    });
    let crane =
        PeerSnapshot { streams: vec![camera, sender("status", |_| {})], ..peer("a", |_, _| ()) };
    let endpoint = History::default().update(at(1), &[crane]);
    let troubles = Vec::from_iter(endpoint.streams().map(|it| (&*it.name, &*it.troubles)));
    assert_eq!(troubles, [("camera", &[Fault::Exposed][..]), ("status", &[])]);
    assert!(endpoint.diagnoses[0].message.contains("46000 bytes"), "{:?}", endpoint.diagnoses);
}

#[test]
fn a_straggler_takes_back_a_loss_without_a_counter_falling() {
    let mut history = History::default();
    let shown = [5, 3, 6].map(|missing| {
        let crane = peer("a", |it, _| it.paths[0].recv.missing = missing);
        received_on(&history.update(at(1), &[crane]), "fibre").figures.counts.missing
    });
    assert_eq!(shown, [5, 5, 6]);
}

fn has_missed(crane: PeerSnapshot) -> bool {
    let endpoint = History::default().update(at(1), &[crane]);
    endpoint.streams().any(|it| it.troubles.contains(&Fault::DeadlineMissed))
}

#[test]
fn a_download_excuses_no_loss_that_its_full_queue_has_not_caused() {
    // Of 1,000 losses, those that were not given up were shed.
    for (given_up, paused, undelivered, is_raised) in [
        (0, 0, 0, false),
        (500, 0, 0, false),
        (990, 0, 0, true),
        (1_000, 0, 0, true),
        (0, 1_000, 0, true),
        (0, 0, 1_000, true),
    ] {
        let mut crane = peer("a", |_, it| (it.received, it.lost) = (100_000, 1_000));
        let life = &mut crane.streams[0].life;
        *life = Period { given_up, paused, undelivered, transfer_packets: 100_000, ..*life };
        assert_eq!(has_missed(crane), is_raised, "{given_up} {paused} {undelivered}");
    }
}

#[test]
fn a_download_does_not_hide_that_the_few_commands_beside_it_are_shed() {
    for (commands_shed, paused, is_raised) in [(0, 0, false), (6, 0, true), (0, 3_000, true)] {
        let (mut class, shed) = (sender("tunnel.other", |_| ()), 3_000 + commands_shed);
        class.life = Period {
            sent: 300_600,
            shed,
            lost: shed,
            arrived: 300_600 - shed,
            paused,
            ..class.life
        };
        (class.life.transfer_packets, class.life.transfer_packets_shed) = (300_000, 3_000);
        let crane = PeerSnapshot { streams: vec![class], ..peer("a", |_, _| ()) };
        assert_eq!(has_missed(crane), is_raised, "{commands_shed} {paused}");
    }
}

#[test]
fn a_miss_is_remembered_for_a_minute_however_often_one_looks() {
    for step in [1, 5] {
        let mut history = History::default();
        let mut troubled = |now: u64| {
            let crane = peer("a", |_, video| {
                (video.received, video.lost) = (2_000 * now, if now >= 100 { 500 } else { 0 });
            });
            history.update(at(now), &[crane]).peers[0].streams[0].troubles
                == [Fault::DeadlineMissed]
        };
        let times: Vec<_> = (0..300).step_by(step).filter(|&now| troubled(now)).collect();
        assert_eq!(times, Vec::from_iter((100..160).step_by(step)));
    }
}

/// The stream's miss ratio and troubles, and the endpoint's seconds down, after a snapshot with these seconds.
fn after(history: &mut History, seconds: [u64; 2], is_up: bool) -> (f64, Vec<Fault>, f64) {
    let [up, down] = seconds.map(TimeDelta::from_secs);
    let mut crane = peer("a", |it, _| it.link_up = is_up);
    crane.streams[0].life = Period { up, down, ..Period::default() };
    let endpoint = history.update(at(seconds.iter().sum()), &[crane]);
    let stream = &endpoint.peers[0].streams[0];
    (stream.miss_ratio, stream.troubles.clone(), endpoint.seconds.down)
}

#[test]
fn a_dead_peer_counts_as_missed_although_no_loss_has_a_number_and_is_a_trouble_after_its_return() {
    let history = &mut History::default();
    assert_eq!(after(history, [10, 0], true), (0.0, vec![], 0.0));
    assert_eq!(after(history, [10, 30], false), (0.75, vec![Fault::Down], 30.0));
    assert_eq!(after(history, [30, 30], true), (0.5, vec![Fault::DeadlineMissed], 30.0));
    let later = Vec::from_iter((7..20).map(|step| after(history, [5 * step, 30], true)));
    assert_eq!(later.last(), Some(&(0.0, vec![], 30.0)));
}

#[test]
fn recent_figures_forget_the_past() {
    let mut history = History::default();
    let mut look = |now, (arrived, missing, bursts)| {
        let crane = peer("a", |it, _| {
            let path = &mut it.paths[1].recv;
            (path.arrived, path.missing, path.bursts) = (arrived, missing, bursts);
            path.bytes = arrived * 1_000;
        });
        let figures = received_on(&history.update(at(now), &[crane]), "5g").figures;
        (figures.loss, figures.burst, figures.bits_per_s)
    };
    assert_eq!(look(5, (500, 500, 1)), (Some(0.5), Some(500.0), 800_000.0));
    assert_eq!(look(10, (1_460, 540, 3)), (Some(0.04), Some(20.0), 1_536_000.0));
}

#[test]
fn peers_are_told_worst_first_and_one_trouble_does_not_hide_another() {
    let mut peers = vec![
        peer("well", |_, _| {}),
        peer("cut", |it, _| it.paths[0].recv.heard = false),
        peer("lied-to", |it, _| it.paths[0].recv.quarantined = true),
        peer("boastful", |it, _| it.clock_claim_dropped = true),
        peer("last-path", |it, _| {
            (it.paths[0].recv.heard, it.paths[1].recv.heard) = (false, false)
        }),
        peer("lossy", |_, video| (video.received, video.lost) = (990, 10)),
        peer("lossier", |_, video| (video.received, video.lost) = (900, 100)),
    ];
    peers.extend(["off-1", "off-2", "off-3"].map(|name| peer(name, |it, _| it.link_up = false)));
    let mut endpoint = History::default().update(at(1), &peers);
    let order = "off-1 off-2 off-3 lossier lossy last-path boastful cut lied-to well";
    assert_eq!(names(&endpoint).join(" "), order);
    assert_eq!(
        Fault::OF_STREAMS.map(|trouble| endpoint.troubled(trouble)),
        [0, 3, 0, 0, 0, 0, 2, 0, 1, 0, 1, 3]
    );
    assert_eq!(
        PathState::ALL.map(|it| received_on(&endpoint, "fibre").states.get(&it).copied()),
        [Some(4), None, None, Some(2), Some(1)]
    );

    endpoint.peers = endpoint.worst(6).cloned().collect();
    assert_eq!(names(&endpoint).join(" "), "off-1 off-2 lossier last-path boastful cut");
}

#[test]
fn paths_with_names_of_their_own_are_not_summarised_without_end() {
    let crane = |number| {
        let crane = peer(&format!("crane-{number}"), |it, _| it.paths[0].recv.bytes = 1);
        let paths = crane.paths.iter().map(|path| format!("{path}-{number}")).collect();
        PeerSnapshot { paths, ..crane }
    };
    let endpoint = History::default().update(at(1), &Vec::from_iter((0..4_000).map(crane)));
    assert_eq!(endpoint.paths.len(), 2 * 33);
    assert_eq!(endpoint.paths.iter().map(|path| path.figures.counts.bytes).sum::<u64>(), 4_000);
}

#[test]
fn an_obstacle_gives_one_diagnosis_however_many_peers_have_it() {
    let crane = |number| {
        peer(&format!("crane-{number}"), |it, _| {
            it.paths[0].obstacle = (number > 0).then_some(Obstacle::NoRelay);
            it.paths[2].obstacle = (number > 9).then_some(Obstacle::NoRelay);
            for path in it.paths.iter_mut().filter(|path| path.obstacle.is_some()) {
                path.send.state = hawser_proto::PathState::Down;
            }
        })
    };
    let endpoint = History::default().update(at(1), &Vec::from_iter((0..4_000).map(crane)));
    let [diagnosis] = &endpoint.diagnoses[..] else { panic!("{:?}", endpoint.diagnoses) };
    let start = "peer crane-1 and 3998 more, on fibre, microwave: no relay answers";
    assert!(diagnosis.message.starts_with(start), "{}", diagnosis.message);
}

#[test]
fn a_reload_passes_misses_only_to_the_same_stream_or_to_its_new_name() {
    for (names, heirs) in [
        (&["logs", "video", "voice"][..], &["logs"][..]),
        (&["diary", "video"], &["diary"]),
        (&["video"], &[]),
    ] {
        let mut history = History::default();
        for (name, lost) in [("logs", 100), ("video", 0)] {
            let life = Period { up: TimeDelta::from_secs(5), lost, ..Period::default() };
            let last = StreamSnapshot { life, ..sender(name, |_| ()) };
            history.depart(at(5), Departure::Stream(("a".into(), at(0)), last.into()));
        }
        let new = names.iter().map(|it| StreamSnapshot { opened: at(5), ..sender(it, |_| ()) });
        let crane = PeerSnapshot { streams: new.collect(), ..peer("a", |_, _| ()) };
        let endpoint = history.update(at(6), &[crane]);
        let missing = endpoint.streams().filter(|it| it.miss_ratio > 0.0);
        assert_eq!(Vec::from_iter(missing.map(|it| &*it.name)), heirs);
    }
}

#[test]
fn a_long_wait_to_become_a_standby_excuses_no_later_outage() {
    let mut history = History::default();
    for step in 1..=60 {
        after(&mut history, [0, 5 * step], false);
    }
    let [up, down, standby, starting] = [2, 302, 1, 300].map(TimeDelta::from_secs);
    let mut crane = peer("a", |_, _| ());
    crane.streams[0].life = Period { up, down, standby, starting, ..Period::default() };
    let endpoint = history.update(at(305), &[crane]);
    assert_eq!(endpoint.peers[0].streams[0].troubles, [Fault::DeadlineMissed]);
}

#[test]
fn a_minor_stream_alerts_only_if_no_main_one_speaks_for_its_peer() {
    use Rank::{Main, Minor, OtherClass, UrgentClass};
    let send = |rank, sent| StreamSnapshot {
        rank,
        life: Period { sent, ..Period::default() },
        ..sender("other", |_| ())
    };
    let video = peer("a", |_, video| video.received = 9).streams.remove(0);
    for (case, (rank, other, alerts)) in [
        (Minor, Some(send(Main, 0)), false),
        (Minor, Some(video.clone()), false),
        (OtherClass, Some(send(Main, 9)), false),
        (Minor, None, true),
        (Minor, Some(send(Minor, 9)), true),
        (OtherClass, Some(send(UrgentClass, 9)), true),
        (OtherClass, Some(send(Main, 0)), true),
        (OtherClass, Some(video), true),
        (UrgentClass, Some(send(Main, 9)), true),
        (Main, Some(send(Main, 9)), true),
    ]
    .into_iter()
    .enumerate()
    {
        let life = Period { lost: 9, ..Period::default() };
        let failing = StreamSnapshot { rank, life, can_carry: false, ..sender("failing", |_| ()) };
        let streams = other.into_iter().chain([failing]).collect();
        let crane = PeerSnapshot { streams, ..peer("a", |_, _| ()) };
        let endpoint = History::default().update(at(1), &[crane]);
        for fault in [Fault::Down, Fault::DeadlineMissed] {
            let seen = (endpoint.troubled(fault), endpoint.alerts.contains_key(&fault));
            assert_eq!(seen, (1, alerts), "case {case}");
        }
    }
}

#[test]
fn minor_troubles_of_all_peers_do_not_crowd_out_the_one_that_alerts() {
    let cranes = [("a", 0), ("b", 0), ("c", 9)].map(|(name, lost)| {
        let upload =
            StreamSnapshot { rank: Rank::Minor, can_carry: false, ..sender("logs", |_| ()) };
        let mut crane = peer(name, |_, video| video.lost = lost);
        crane.streams.push(upload);
        crane
    });
    assert!(History::default().update(at(1), &cranes).worst(2).any(|it| it.name == "c"));
}

/// A host's connection to a desk, over so many paths.
fn desk(name: &str, paths: usize, change: impl FnOnce(&mut PeerSnapshot)) -> PeerSnapshot {
    let mut desk = peer(name, |it, _| {
        it.paths.truncate(paths);
        it.survives_a_cut = paths > 1;
    });
    desk.paths.truncate(paths);
    desk.streams.extend(["switchboard.offers", "switchboard.answers"].map(|it| sender(it, |_| ())));
    change(&mut desk);
    desk
}

#[test]
fn a_desk_in_the_room_is_not_exposed_but_any_other_peer_with_one_path_left_is() {
    let cut = |it: &mut PeerSnapshot| it.connection.paths[0].recv.heard = false;
    for (case, (peer, is_exposed)) in [
        (desk("in-the-room", 1, |_| ()), false),
        (desk("one-pool", 1, |it| it.tokens_expire = Some(1)), true),
        (desk("cut", 2, cut), true),
        (desk("crane", 1, |it| it.streams.truncate(1)), true),
    ]
    .into_iter()
    .enumerate()
    {
        let endpoint = History::default().update(at(1), &[peer]);
        assert_eq!(endpoint.troubled(Fault::Exposed) > 0, is_exposed, "case {case}");
    }
}

fn switch_off(desk: &mut PeerSnapshot, is_unused: bool) {
    desk.connection.link_up = false;
    for stream in &mut desk.streams {
        (stream.can_carry, stream.failures.is_unused) = (false, is_unused);
    }
}

#[test]
fn a_desk_that_is_down_alerts_only_if_it_has_a_crane_or_has_had_one() {
    for (is_unused, down, alert) in
        [(true, 0, None), (true, 5, Some(Fault::DeadlineMissed)), (false, 5, Some(Fault::Down))]
    {
        let mut desk = desk("desk", 1, |it| switch_off(it, is_unused));
        desk.streams[0].life.down = TimeDelta::from_secs(down);
        let endpoint = History::default().update(at(9), &[desk]);
        assert_eq!(endpoint.troubled(Fault::Down), 3);
        assert!(endpoint.alerts.into_keys().eq(alert), "{is_unused} {down}");
    }
}

#[test]
fn desks_take_at_most_half_of_a_list_from_the_cranes_and_only_if_they_are_in_trouble() {
    for (is_off, listed_desks) in [(false, 0), (true, 10)] {
        let change = |it: &mut _| _ = is_off.then(|| switch_off(it, false));
        let desks = (0..24).map(|it| desk(&format!("desk-{it}"), 1, change));
        let cranes = (0..24).map(|it| peer(&format!("the-crane-{it}"), |_, _| ()));
        let endpoint = History::default().update(at(1), &Vec::from_iter(desks.chain(cranes)));
        assert_eq!(endpoint.worst(20).filter(|it| it.of_desk).count(), listed_desks);
    }
}
