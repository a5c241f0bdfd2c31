//! The cases, with their seeds. Do not change a seed or a workload to make a run pass.

use crate::plan::Act::*;
use crate::plan::Node::*;
use crate::plan::Shape::*;
use crate::plan::Way::*;
use crate::plan::*;
use crate::sys::Rng;

const FIBRE: usize = 0;
const MOBILE: usize = 1;
const MICROWAVE: usize = 2;
/// Long after any case's end.
const EVER: u64 = 1_000_000;
/// After a fault of an end or a blackout, a second and two deadlines may pass before the 99.9% holds again.
const HEAL: u64 = 1120;

/// The brief's paths, with both radios at the worst that its third promise allows.
fn paths() -> Vec<Path> {
    let path = |name, mbit, near_ms, far_ms, jitter_ms, loss, burst| Path {
        name,
        mbit,
        near_ms,
        far_ms,
        jitter_ms,
        loss,
        burst,
    };
    vec![
        path("fibre", 45, 2, 6, 0, 0.0001, Burst::Fixed(1)),
        path("5g", 40, 5, 20, 2, 0.05, Burst::Fixed(20)),
        path("microwave", 30, 10, 30, 1, 0.05, Burst::Fixed(20)),
    ]
}

fn stream(
    name: &'static str,
    way: Way,
    cranes: impl IntoIterator<Item = usize>,
    shape: Shape,
) -> Stream {
    let (cranes, traffic) = (cranes.into_iter().collect(), vec![(0, shape)]);
    Stream { name, way, cranes, priority: "normal", deadline_ms: 60, delivery: "ordered", traffic }
}

fn commands(name: &'static str, cranes: impl IntoIterator<Item = usize>, rate: u64) -> Stream {
    Stream { priority: "high", ..stream(name, ToCrane, cranes, Steady(rate, 64)) }
}

/// Half of the cranes get the brief's stream from their console, and half send it. All have commands and a status.
fn mix(cranes: usize) -> Vec<Stream> {
    vec![
        stream("video", ToCrane, 1..=cranes / 2, Console(2000)),
        stream("camera", ToCentre, cranes / 2 + 1..=cranes, Console(2000)),
        commands("commands", 1..=cranes, 100),
        stream("status", ToCentre, 1..=cranes, Steady(400, 200)),
    ]
}
const FAST: &[&str] = &["video", "camera"];
const SLOW: &[&str] = &["commands", "status"];
const MIX: &[&str] = &["video", "camera", "commands", "status"];

fn case(name: &'static str, seed: u64, seconds: u64, about: &'static str) -> Case {
    Case {
        name,
        about,
        seed,
        ms: seconds * 1000,
        cranes: 8,
        paths: paths(),
        relays: 2,
        streams: mix(8),
        cuts: Vec::new(),
        faults: Vec::new(),
        demands: Vec::new(),
        from_init: false,
        no_claim: Vec::new(),
        proxied: usize::MAX,
        standby: false,
        phased: false,
        replays: false,
        large: false,
    }
}

impl Case {
    fn with(self, cranes: usize, streams: Vec<Stream>) -> Self {
        Self { cranes, streams, ..self }
    }

    fn cut_of(
        mut self,
        path: usize,
        cranes: impl IntoIterator<Item = usize>,
        ways: &[Way],
        from: u64,
        until: u64,
    ) -> Self {
        let (cranes, ways) = (cranes.into_iter().collect(), ways.to_vec());
        self.cuts.push(Cut { path, near: false, cranes, ways, from, until, data_share: None });
        self
    }

    fn cut(self, path: usize, from: u64, until: u64) -> Self {
        let cranes = 1..=self.cranes;
        self.cut_of(path, cranes, &[ToCrane, ToCentre], from, until)
    }

    fn cuts(self, path: usize, windows: &[(u64, u64)]) -> Self {
        windows.iter().fold(self, |case, window| case.cut(path, window.0, window.1))
    }

    fn blackout(
        self,
        cranes: impl IntoIterator<Item = usize> + Clone,
        from: u64,
        until: u64,
    ) -> Self {
        (0..3).fold(self, |case, path| {
            case.cut_of(path, cranes.clone(), &[ToCrane, ToCentre], from, until)
        })
    }

    fn radios(mut self, loss: f64, burst: Burst) -> Self {
        self.paths[1..].iter_mut().for_each(|path| (path.loss, path.burst) = (loss, burst));
        self
    }

    fn at(mut self, at: u64, node: Node, act: Act) -> Self {
        self.faults.push(Fault { at, node, act });
        self
    }

    /// The same for each of some cranes, 7 ms apart.
    fn each(self, at: u64, cranes: impl IntoIterator<Item = usize>, act: Act) -> Self {
        cranes
            .into_iter()
            .fold(self, |case, crane| case.at(at + 7 * crane as u64, Crane(crane), act))
    }

    fn demand(mut self, demand: Demand) -> Self {
        self.demands.push(demand);
        self
    }

    /// Each window also holds what was on its way at its start.
    fn on_time_after(
        self,
        promise: u32,
        streams: &[&'static str],
        windows: &[(u64, u64)],
        settle_ms: u64,
    ) -> Self {
        let windows =
            windows.iter().map(|window| (window.0.saturating_sub(10), window.1)).collect();
        self.demand(Demand::OnTime { promise, streams: streams.to_vec(), windows, settle_ms })
    }

    fn on_time(self, promise: u32, streams: &[&'static str], from: u64) -> Self {
        self.on_time_after(promise, streams, &[(from, EVER)], HEAL)
    }

    fn promise_3(self) -> Self {
        self.on_time(3, FAST, 2000).on_time(7, SLOW, 2000)
    }
}

fn repeated(from: u64, length: u64, period: u64, count: u64) -> Vec<(u64, u64)> {
    (0..count).map(|i| (from + i * period, from + i * period + length)).collect()
}

fn cuts() -> Vec<Case> {
    let mut everyday =
        case("everyday", 101, 12, "no cut; microwave loses 10%; replays, damage and reloads");
    (everyday.paths[MICROWAVE].loss, everyday.replays) = (0.1, true);
    let mut near =
        case("cut-at-centre", 106, 28, "the fibre is cut between the centre and its relays")
            .cut(FIBRE, 2000, EVER);
    near.cuts[0].near = true;
    let flaps = repeated(2000, 1600, 2600, 16);
    let slow = vec![
        stream("400-a-second", ToCrane, 1..=8, Steady(400, 1200)),
        stream("100-a-second", ToCrane, 9..=16, Steady(100, 64)),
        commands("commands-100", 17..=24, 100),
        commands("commands-20", 25..=40, 20),
    ];
    let long = vec![
        stream("video", ToCrane, 1..=2, Console(2000)),
        stream("camera", ToCentre, 3..=4, Console(2000)),
        stream("video-no-claim", ToCrane, 5..=6, Console(2000)),
    ];
    vec![
        (everyday.at(4000, Centre(0), Reload).each(7000, 1..=8, Reload).at(
            9000,
            Relay(FIBRE, 0),
            Reload,
        ))
        .on_time(6, MIX, 0)
        .demand(Demand::EpochsGoOn { promise: 57 })
        .demand(Demand::EpochsGoOn { promise: 63 }),
        case("cut-fibre", 102, 32, "the fibre is cut; both radios lose 5% in bursts of 20")
            .cut(FIBRE, 2000, EVER)
            .promise_3(),
        case("cut-5g", 103, 28, "5G is cut").cut(MOBILE, 2000, EVER).promise_3(),
        case("cut-microwave", 104, 28, "microwave is cut").cut(MICROWAVE, 2000, EVER).promise_3(),
        case(
            "cut-one-way",
            105,
            28,
            "the fibre is cut towards the odd cranes, and from the even ones",
        )
        .cut_of(FIBRE, [1, 3, 5, 7], &[ToCrane], 2000, EVER)
        .cut_of(FIBRE, [2, 4, 6, 8], &[ToCentre], 2000, EVER)
        .promise_3(),
        near.promise_3(),
        case("cut-often", 107, 43, "the fibre is cut 16 times for 1.6 s")
            .cuts(FIBRE, &flaps)
            .on_time_after(3, FAST, &flaps, HEAL)
            .on_time_after(7, SLOW, &flaps, HEAL),
        case("slow-alone", 108, 42, "the fibre is cut; each crane has one slow stream")
            .with(40, slow)
            .cut(FIBRE, 2000, EVER)
            .on_time(7, &["400-a-second", "100-a-second", "commands-100", "commands-20"], 2000),
        case(
            "random-bursts",
            109,
            28,
            "the fibre is cut; the bursts' lengths are random, with a mean of 20",
        )
        .radios(0.05, Burst::Random(20))
        .cut(FIBRE, 2000, EVER)
        .on_time(8, MIX, 2000),
        case(
            "fades-10ms",
            110,
            28,
            "the fibre is cut; the radios lose 5% in fades of 10 ms on average",
        )
        .radios(0.05, Burst::Fade(10))
        .cut(FIBRE, 2000, EVER)
        .on_time(8, MIX, 2000),
        case("fades-40ms", 111, 22, "the same with 40 ms")
            .radios(0.05, Burst::Fade(40))
            .cut(FIBRE, 2000, EVER)
            .on_time(8, MIX, 2000),
        Case {
            no_claim: vec![5, 6],
            ..case(
                "long-cut-fleet",
                112,
                72,
                "a cut of 70 s, with the files of `hawser fleet`; two cranes have no min_delay",
            )
        }
        .with(6, long)
        .cut(FIBRE, 2000, EVER)
        .on_time(9, &["video", "camera", "video-no-claim"], 37_000),
        Case {
            from_init: true,
            relays: 1,
            ..case(
                "long-cut-init",
                113,
                72,
                "a cut of 70 s, with the files of `hawser init`, which have no frames",
            )
        }
        .with(1, vec![stream("video", ToCrane, [1], Console(2000))])
        .cut(FIBRE, 2000, EVER)
        .on_time(9, &["video"], 37_000),
    ]
}

fn neighbours() -> Vec<Case> {
    let transfer = |name, cranes, rate| Stream {
        deadline_ms: 2000,
        ..stream(name, ToCrane, cranes, Steady(rate, 1200))
    };
    let transfers = vec![
        stream("video", ToCrane, 1..=4, Console(2000)),
        transfer("transfer", 1..=4, 500),
        stream("light-video", ToCrane, 5..=8, Console(1000)),
        transfer("large-transfer", 5..=8, 1200),
    ];
    let uploads = vec![
        stream("camera", ToCentre, 1..=4, Console(2000)),
        commands("commands", 1..=4, 100),
        stream("status", ToCentre, 1..=4, Steady(400, 200)),
        Stream {
            priority: "low",
            deadline_ms: 2000,
            ..stream("upload", ToCentre, 1..=4, Steady(6000, 1200))
        },
    ];
    let (short, long) = (repeated(3000, 2000, 5000, 6), repeated(3000, 7000, 9000, 4));
    let two_paths = |name, seed, about, keep: [usize; 2]| {
        let streams = vec![
            stream("video-dropped", ToCrane, 1..=4, Console(2000)),
            stream("video-cut", ToCrane, 5..=8, Console(2000)),
        ];
        let mut case = Case {
            paths: keep.map(|path| paths()[path].clone()).to_vec(),
            ..case(name, seed, 22, about).with(8, streams)
        }
        .cut_of(0, 1..=4, &[ToCrane], 2000, EVER)
        .cut_of(0, 5..=8, &[ToCrane, ToCentre], 2000, EVER);
        case.cuts[0].data_share = Some(0.45);
        case.demand(Demand::NoWorse {
            promise: 27,
            stream: "video-dropped",
            than: "video-cut",
            window: (2000, 22_000),
        })
    };
    vec![
        case(
            "transfer-at-cut",
            201,
            31,
            "video beside a transfer with a deadline of 2 s and the same priority; six cuts of 2 s",
        )
        .with(8, transfers)
        .cuts(FIBRE, &short)
        .on_time_after(10, &["video", "light-video"], &short, HEAL),
        case(
            "transfer-heavy",
            205,
            21,
            "the same with a transfer as fast as the video; four cuts of 2 s",
        )
        .with(
            4,
            vec![stream("video", ToCrane, 1..=4, Console(2000)), transfer("transfer", 1..=4, 2000)],
        )
        .cuts(FIBRE, &short)
        .on_time_after(10, &["video"], &short, HEAL),
        case(
            "upload-at-cut",
            202,
            37,
            "an upload of low priority offers 58 Mbit/s beside the other streams; four cuts of 7 s",
        )
        .with(4, uploads)
        .cuts(FIBRE, &long)
        .on_time_after(11, &["camera", "commands", "status"], &long, HEAL),
        two_paths(
            "two-paths-fibre",
            203,
            "fibre and 5G only: the fibre drops 45% of the data of four cranes, and is cut for four",
            [FIBRE, MOBILE],
        ),
        two_paths(
            "two-paths-radios",
            204,
            "the same with 5G, which drops, and microwave",
            [MOBILE, MICROWAVE],
        ),
    ]
}

fn restarts() -> Vec<Case> {
    let restarts = case(
        "restarts",
        301,
        44,
        "ends are killed or stopped and start again: alone, together, in a blackout, with the fibre cut",
    )
    .each(1000, 1..=6, Kill(0))
    .each(3000, 1..=6, Kill(1500))
    .each(6500, 1..=6, Term(200))
    .at(9000, Centre(0), Kill(0))
    .at(12_000, Centre(0), Term(500))
    .at(15_500, Centre(0), Kill(300))
    .each(15_500, 1..=6, Kill(300))
    .blackout(1..=6, 19_000, 21_000)
    .each(19_500, 1..=3, Kill(200))
    .each(19_500, 4..=6, Kill(1400))
    .blackout(1..=8, 23_000, 25_000)
    .at(23_500, Centre(0), Kill(200))
    .cut(FIBRE, 28_000, EVER)
    .each(29_000, 1..=6, Kill(0))
    .each(31_000, 1..=6, Kill(1500))
    .each(34_500, 1..=6, Kill(50))
    .each(34_680, 1..=6, Kill(50))
    .at(37_000, Centre(0), Kill(300))
    .each(37_000, 1..=3, Kill(600))
    .on_time_after(36, MIX, &[(0, 8900)], HEAL)
    .on_time_after(26, FAST, &[(9000, EVER)], 2000 + HEAL);

    let mut state = Case {
        standby: true,
        ..case(
            "restart-state",
            302,
            24,
            "after a hand-over, cranes restart with a true, old, empty or damaged state directory",
        )
    }
    .with(4, mix(4))
    .each(1000, 1..=4, SaveState)
    .at(2000, Centre(1), Take)
    .each(4000, 1..=4, Kill(200));
    for (at, act) in [(7000, RestoreState), (10_000, EmptyState), (13_000, DamageState)] {
        state = state.each(at, 1..=4, Kill(200)).each(at + 100, 1..=4, act);
    }
    let state = (state.each(16_000, 1..=4, Kill(200)).at(16_000, Centre(1), Kill(300)))
        .at(19_500, Centre(0), Kill(100))
        .on_time(43, FAST, 0);

    let unordered =
        mix(8).into_iter().map(|stream| Stream { delivery: "unordered", ..stream }).collect();
    let mut unordered = case(
        "unordered-ends",
        303,
        22,
        "unordered streams with many gaps; their ends are killed again and again",
    )
    .with(8, unordered)
    .radios(0.25, Burst::Fade(30))
    .cut(FIBRE, 500, EVER);
    for at in (1500..19_000).step_by(3000) {
        unordered = unordered.each(at, 1..=4, Kill(0)).each(at, 5..=6, Term(0)).at(
            at + 1500,
            Centre(0),
            Kill(0),
        );
    }

    let blackouts = case(
        "blackouts",
        304,
        38,
        "blackouts of 0.2 to 8 s, and ends that are stopped for 50 ms to 3 s",
    )
    .blackout(1..=8, 1000, 1200)
    .blackout(1..=8, 3000, 4000)
    .blackout(1..=6, 6000, 14_000)
    .each(16_000, 1..=6, Stop(50))
    .each(18_000, 1..=6, Stop(500))
    .each(20_500, 1..=6, Stop(3000))
    .at(25_500, Centre(0), Stop(300))
    .at(28_000, Centre(0), Stop(3000))
    .blackout(1..=8, 33_000, 34_000)
    .on_time(26, MIX, 0)
    .demand(Demand::EpochsGoOn { promise: 26 });

    // They send for the first 0.7 s of every 3 s. The faults strike while the connections are idle.
    let on_and_off = |stream: Stream| {
        let traffic = (0..9)
            .flat_map(|i| [(i * 3000, stream.traffic[0].1), (i * 3000 + 700, Silent)])
            .collect();
        Stream { traffic, ..stream }
    };
    let idle =
        case("idle", 305, 25, "streams with silences; the fibre is cut, links go down and ends restart while they are idle")
            .with(8, mix(8).into_iter().map(on_and_off).collect())
            .cuts(FIBRE, &[(2900, 4000), (5500, 7000), (8950, 10_000), (10_500, 13_000)])
            .blackout(1..=8, 13_600, 14_400)
            .each(17_000, 1..=8, Kill(300))
            .at(19_600, Centre(0), Kill(300))
            .each(22_500, 1..=8, Stop(900))
            .on_time_after(16, FAST, &[(3000, 13_000)], 0)
            .on_time_after(26, FAST, &[(13_000, EVER)], 500);
    vec![restarts, state, unordered, blackouts, idle]
}

fn relays() -> Vec<Case> {
    let mut faults = Case {
        replays: true,
        ..case(
            "relay-faults",
            401,
            46,
            "each pool's relays are killed, or stopped with full buffers: one, the other, and both",
        )
    };
    let mut at = 1000;
    for path in [FIBRE, MOBILE, MICROWAVE] {
        let steps: [(&[usize], Act); 7] = [
            (&[0], Kill(500)),
            (&[1], Kill(500)),
            (&[0, 1], Kill(800)),
            (&[0], Stop(1000)),
            (&[1], Stop(1000)),
            (&[0, 1], Stop(1000)),
            (&[0, 1], Stop(70)),
        ];
        for (relays, act) in steps {
            faults =
                relays.iter().fold(faults, |case, relay| case.at(at, Relay(path, *relay), act));
            at += 2100;
        }
    }
    let mut upgrade = case(
        "relay-upgrade",
        402,
        14,
        "one path with no loss; its two relays are drained and restarted in turn",
    );
    upgrade.paths = vec![Path { loss: 0.0, ..paths()[FIBRE].clone() }];
    let upgrade = (0..4)
        .fold(upgrade, |case, i| case.at(1000 + 3000 * i, Relay(FIBRE, i as usize % 2), Term(0)));
    vec![
        faults.on_time(4, MIX, 1000).demand(Demand::EpochsGoOn { promise: 4 }),
        upgrade.on_time(28, MIX, 1000).demand(Demand::EpochsGoOn { promise: 28 }),
    ]
}

fn storm(seed: u64) -> Case {
    let mut streams = mix(8);
    streams.push(Stream {
        deadline_ms: 100,
        ..stream("long-messages", ToCrane, 5..=8, Mixed(50, 20_000))
    });
    streams.push(Stream {
        delivery: "unordered",
        ..stream("unordered", ToCentre, 1..=4, Mixed(300, 3000))
    });
    streams.push(Stream { delivery: "50ms", ..stream("steady", ToCrane, 1..=8, Steady(50, 160)) });
    let mut case = Case {
        replays: true,
        ..case("storm", seed, 40, "120 random faults that overlap, with replays and damage")
            .with(8, streams)
    };
    let mut rng = Rng::new(&[seed, 5]);
    for _ in 0..120 {
        let (at, length) = (rng.between(1000, 31_000), 10 << rng.between(0, 8));
        let (crane, path) = (rng.between(1, 8) as usize, rng.between(0, 2) as usize);
        let act =
            [Kill(length), Stop(length), Stop(length), Term(length)][rng.between(0, 3) as usize];
        case = match rng.between(0, 19) {
            0 => case.at(at, Centre(0), act),
            1..=7 => case.at(at, Crane(crane), act),
            8..=10 => case.at(
                at,
                Relay(path, crane % 2),
                if act == Term(length) { Kill(length) } else { act },
            ),
            11..=12 => case.blackout([crane], at, at + length),
            13..=14 => case.cut(path, at, at + length),
            _ => case.cut_of(
                path,
                [crane],
                &[[ToCrane], [ToCentre]][rng.between(0, 1) as usize],
                at,
                at + length,
            ),
        };
    }
    case.on_time(26, FAST, 36_000)
}

/// The centre reaches the relays directly, so the whole of each path's delay is on the cranes' hops.
fn large(mut case: Case) -> Case {
    case.paths
        .iter_mut()
        .for_each(|path| (path.near_ms, path.far_ms) = (0, path.near_ms + path.far_ms));
    Case { large: true, relays: 1, ..case }
}

fn stalls(name: &'static str, seed: u64, way: Way, rate: u64, about: &'static str) -> Case {
    let streams =
        vec![stream("video", way, 1..=31, Console(rate)), commands("commands", 1..=31, 100)];
    let mut case = large(case(name, seed, 20, about).with(31, streams)).cut(FIBRE, 10_000, EVER);
    let mut rng = Rng::new(&[seed, 6]);
    for at in (1500..19_000).step_by(900) {
        case = case.at(at + rng.between(0, 200), Centre(0), Stop(rng.between(20, 100)));
    }
    case.on_time_after(34, &["video", "commands"], &[(1000, EVER)], 100)
        .demand(Demand::NoOverloadAlarm { promise: 34 })
}

fn overload(
    name: &'static str,
    seed: u64,
    way: Way,
    cranes: usize,
    rate: u64,
    about: &'static str,
) -> Case {
    let (from, until) = (2000, 9000);
    let traffic = vec![(0, Steady(300, 300)), (from, Steady(rate, 300)), (until, Steady(300, 300))];
    let streams = vec![
        Stream { traffic, ..stream("video", way, 1..=cranes, Steady(0, 0)) },
        Stream { way, ..commands("commands", 1..=cranes, 50) },
        Stream {
            priority: "low",
            deadline_ms: 200,
            ..stream("upload", way, 1..=cranes, Steady(150, 300))
        },
    ];
    large(Case { proxied: 4, ..case(name, seed, 15, about).with(cranes, streams) })
        .demand(Demand::Overload { window: (from, until) })
        .on_time_after(32, &["commands"], &[(from + crate::limits::OVERLOAD_SETTLE_MS, until)], 0)
        .on_time(33, &["video", "commands", "upload"], until + crate::limits::OVERLOAD_SETTLE_MS)
}

fn collapse(name: &'static str, seed: u64, rate: u64, about: &'static str) -> Case {
    let mut case = overload(name, seed, ToCrane, 48, rate, about);
    case.streams[0].traffic[0].1 = Steady(1200, 300);
    case.streams[2].traffic = vec![(0, Steady(450, 300)), (9000, Steady(150, 300))];
    case.at(2000, Centre(0), Crowd(7000))
}

/// The first cranes are `busy`, and the others have a tenth of their traffic.
fn every_fault(name: &'static str, cranes: usize, busy: usize, seconds: u64) -> Case {
    let three = |[video, commands, status]: [&'static str; 3], cranes: Vec<usize>, rate| {
        [
            stream(video, ToCrane, cranes.clone(), Video(rate)),
            Stream {
                priority: "high",
                ..stream(commands, ToCrane, cranes.clone(), Steady(rate, 96))
            },
            stream(status, ToCentre, cranes, Status(rate)),
        ]
    };
    let streams = [
        three(["video", "commands", "status"], (1..=busy).collect(), 200),
        three(["light-video", "light-commands", "light-status"], (busy + 1..=cranes).collect(), 20),
    ];
    let about = "every kind of fault in turn, with rival consoles, floods and a reader that stops";
    Case { phased: true, replays: true, relays: 1, ..case(name, 1, seconds, about) }
        .with(cranes, streams.concat())
}

/// Its record is then falsified: see `falsify.rs`.
fn self_test() -> Case {
    let streams = vec![
        stream("video", ToCrane, 1..=2, Console(2000)),
        Stream { delivery: "unordered", ..stream("camera", ToCentre, 1..=2, Console(2000)) },
    ];
    case("self-test", 1, 10, "a small run, whose record is then falsified in many ways")
        .with(2, streams)
        .radios(0.0, Burst::Fixed(1))
        .cut(MOBILE, 0, 2000)
        .at(3000, Crane(1), Kill(200))
        .blackout(1..=2, 5000, 5400)
        .at(7000, Centre(0), Term(200))
        .on_time_after(3, FAST, &[(10, 2000)], HEAL)
}

/// `seed` replaces each case's own.
pub fn all(seed: Option<u64>) -> Vec<Case> {
    let or = |own| seed.unwrap_or(own);
    let large = [
        stalls(
            "stalls-sending",
            or(601),
            ToCrane,
            2000,
            "a centre that sends 31 cranes' video on one thread is stopped 20 times for 20 to 100 ms",
        ),
        stalls(
            "stalls-receiving",
            or(602),
            ToCentre,
            2000,
            "the same for a centre that receives the video",
        ),
        stalls("stalls-busy", or(607), ToCentre, 2600, "the same with 30% more video"),
        overload(
            "overload-sending",
            603,
            ToCrane,
            48,
            5000,
            "for 7 s a centre's one thread is given too much to send",
        ),
        overload(
            "overload-receiving",
            604,
            ToCentre,
            32,
            9000,
            "the same for a centre that receives",
        ),
        overload(
            "overload-crowded",
            605,
            ToCrane,
            48,
            1500,
            "a smaller load, while three other programs take the centre's core",
        )
        .at(2000, Centre(0), Crowd(7000)),
        collapse(
            "overload-collapse",
            606,
            1500,
            "the same for a centre that was busy already, with larger uploads",
        ),
        collapse("overload-deep", 608, 3000, "the same with twice the video"),
    ];
    let all = [
        vec![
            self_test(),
            every_fault("every-fault-briefly", 4, 2, 0),
            every_fault("every-fault-long", 8, 8, 80),
        ],
        cuts(),
        neighbours(),
        restarts(),
        relays(),
        vec![storm(or(501))],
        large.to_vec(),
    ];
    all.concat().into_iter().map(|case| Case { seed: or(case.seed), ..case }).collect()
}
