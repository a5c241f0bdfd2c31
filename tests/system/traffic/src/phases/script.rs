//! The faults: a schedule with every kind in it, shuffled by the seed.

use fastrand::Rng;

use crate::record::Kind;

const PATHS: [&str; 3] = ["fibre", "5g", "microwave"];
/// The console's hop of a path, and the crane's.
const NEAR: usize = 0;
const FAR: usize = 1;
/// More messages than an ingress socket holds.
const FLOOD: u32 = 10_000;

/// A process, whichever console holds the group at the time.
#[derive(Clone, Copy, Debug)]
pub enum Who {
    Relay(usize),
    Console(usize),
    /// The group's other console.
    Rival(usize),
    Crane(usize),
}

#[derive(Clone, Copy)]
pub enum Step {
    Kill(Who),
    Start(Who),
    Pause(Who),
    Wake(Who),
    /// Cuts these hops of one group, or of all.
    Cut(Option<usize>, u16),
    Mend(Option<usize>, u16),
    /// The group's other console gets a higher generation, and takes the group over.
    Promote(usize),
    Burst(usize, u32),
    /// The group's applications fall silent, and stay so until a while after the last step.
    Silence(usize),
    /// The group's last crane stops reading its video, or starts again.
    NotReading(usize, bool),
}

/// Steps, each at so many milliseconds from the start.
type Steps = Vec<(u64, Step)>;

pub struct Fault {
    pub name: String,
    pub kind: Kind,
    pub group: Option<usize>,
    pub steps: Steps,
}

fn restart(who: Who, ms: u64) -> Steps {
    vec![(0, Step::Kill(who)), (ms, Step::Start(who))]
}

fn pause(who: Who, ms: u64) -> Steps {
    vec![(0, Step::Pause(who)), (ms, Step::Wake(who))]
}

fn sever(group: Option<usize>, hops: u16, ms: u64) -> Steps {
    vec![(0, Step::Cut(group, hops)), (ms, Step::Mend(group, hops))]
}

fn after(ms: u64, steps: Steps) -> Steps {
    steps.into_iter().map(|(at, step)| (at + ms, step)).collect()
}

/// The bit that cuts one direction of one hop.
pub fn cut(path: usize, side: usize, to_crane: bool) -> u16 {
    1 << (path * 4 + side * 2 + usize::from(to_crane))
}

fn both_ways(path: usize, side: usize) -> u16 {
    cut(path, side, true) | cut(path, side, false)
}

fn every_path(side: usize) -> u16 {
    (0..PATHS.len()).map(|path| both_ways(path, side)).sum()
}

/// Stops a process again and again for about a deadline, to catch it between a check and a hand-over.
fn stutter(who: Who, ms: u64, rng: &mut Rng) -> Steps {
    (0..ms / 90).flat_map(|turn| after(turn * 90, pause(who, rng.u64(20..80)))).collect()
}

/// Sends a stopped console more than its ingress socket holds, and then nothing.
pub fn overflow(group: usize) -> Fault {
    let console = Who::Console(group);
    let steps = [
        Step::Pause(console),
        Step::Silence(group),
        Step::Burst(group, FLOOD),
        Step::Wake(console),
    ];
    let steps = steps.map(|step| (0, step)).into();
    Fault {
        name: "ingress overflows, then silence".into(),
        kind: Kind::Stall,
        group: Some(group),
        steps,
    }
}

/// An application behind a gateway stops reading, until its socket has long overflowed.
pub fn stop_reading(group: usize, ms: u64) -> Fault {
    let steps = vec![(0, Step::NotReading(group, true)), (ms, Step::NotReading(group, false))];
    Fault {
        name: "a crane stops reading".into(),
        kind: Kind::NotReading,
        group: Some(group),
        steps,
    }
}

/// Faults last about `hold` milliseconds. Only odd groups have their cranes killed, since bare messages can
/// be numbered only from their gateway's lines, of which a kill may lose the last.
pub fn schedule(groups: usize, hold: u64, rng: &mut Rng) -> Vec<Fault> {
    let mut schedule = vec![overflow(rng.usize(..groups))];
    let mut add = |name: &str, kind, group, mut steps: Steps| {
        steps.sort_by_key(|&(at, _)| at);
        schedule.push(Fault { name: name.into(), kind, group, steps });
    };
    for (path, name) in PATHS.iter().enumerate() {
        add(
            &format!("{name} cut"),
            Kind::Cut,
            None,
            sever(None, both_ways(path, rng.usize(..2)), hold),
        );
    }
    add("fibre cut forward", Kind::Cut, None, sever(None, cut(0, rng.usize(..2), true), hold));
    add("fibre cut back", Kind::Cut, None, sever(None, cut(0, rng.usize(..2), false), hold));
    for (name, fault) in [("killed", restart as fn(_, _) -> _), ("paused", pause)] {
        for path in [0, rng.usize(1..3)] {
            add(
                &format!("{} relay {name}", PATHS[path]),
                Kind::Relay,
                None,
                fault(Who::Relay(path), hold),
            );
        }
    }
    let quick_paths = both_ways(0, FAR) | both_ways(1, FAR);
    add("only the microwave", Kind::LastPath, None, sever(None, quick_paths, hold));
    add("blackout", Kind::Blackout, None, sever(None, every_path(FAR), 2000 + 2 * hold));

    let any = rng.usize(..groups);
    let (console, crane) = (Who::Console(any), Who::Crane(any));
    let mut stall = |name, steps| add(name, Kind::Stall, Some(any), steps);
    stall("console cut off", sever(Some(any), every_path(NEAR), hold));
    stall(
        "tail lost, then silence",
        [sever(Some(any), every_path(NEAR), 90), vec![(30, Step::Silence(any))]].concat(),
    );
    stall(
        "console paused in mid-burst",
        [vec![(0, Step::Burst(any, 100))], pause(console, hold)].concat(),
    );
    stall(
        "crane paused in mid-burst",
        [vec![(0, Step::Burst(any, 100))], after(12, pause(crane, hold))].concat(),
    );
    stall("console stutters", stutter(console, hold, rng));
    stall("crane stutters", stutter(crane, 2 * hold, rng));

    let (any, odd) = (rng.usize(..groups), rng.usize(..groups / 2) * 2 + 1);
    let down = [0, hold][rng.usize(..2)];
    add("console restarts", Kind::Restart, Some(any), restart(Who::Console(any), down));
    add("crane restarts", Kind::Restart, Some(odd), restart(Who::Crane(odd), hold - down));
    let both =
        [restart(Who::Console(odd), rng.u64(..hold)), restart(Who::Crane(odd), rng.u64(..hold))];
    add("both ends restart", Kind::Restart, Some(odd), both.concat());
    add(
        "centre restarts",
        Kind::Centre,
        None,
        (0..groups).flat_map(|all| restart(Who::Console(all), 100)).collect(),
    );
    let leaves = (1000 + hold, Step::Kill(Who::Rival(any)));
    add("second console", Kind::Rival, Some(any), vec![(0, Step::Start(Who::Rival(any))), leaves]);
    let rival = Who::Rival(any);
    let flood = [Step::Pause(rival), Step::Burst(any, FLOOD), Step::Wake(rival)];
    let flood = after(1000, flood.map(|step| (0, step)).into());
    let visit = vec![(0, Step::Start(rival)), (4000, Step::Kill(rival))];
    add("second console overflows", Kind::Rival, Some(any), [visit, flood].concat());
    let takes_over = vec![(0, Step::Promote(any)), (0, Step::Start(Who::Console(any))), leaves];
    add("higher generation", Kind::Handover, Some(any), takes_over);

    for _ in 0..2 {
        let mut storm = Steps::new();
        for _ in 0..12 {
            let (path, ms) = (rng.usize(..3), rng.u64(..hold));
            let who = [Who::Relay(path), Who::Console(any), Who::Console(odd), Who::Crane(odd)]
                [rng.usize(..4)];
            let fault = match rng.u8(..4) {
                0 => sever(None, rng.u16(..1 << 12), ms),
                1 => pause(who, ms),
                _ => restart(who, ms),
            };
            storm.extend(after(rng.u64(..2 * hold), fault));
        }
        add("storm", Kind::Storm, None, storm);
    }
    rng.shuffle(&mut schedule);
    schedule
}
