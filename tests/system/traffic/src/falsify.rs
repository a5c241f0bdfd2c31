//! Shows that the checker can fail: a true record is falsified, and each lie must be caught.

use crate::holdups::Holdup;
use crate::judge::{Finding, Judge, Verdict};
use crate::limits::RESUME;
use crate::plan::{Case, Node};
use crate::record::*;
use crate::sys::MS;

/// The sinks of crane 1's ordered video and its unordered camera, and of crane 2's video.
const VIDEO: usize = 0;
const OTHER_VIDEO: usize = 1;
const CAMERA: usize = 2;

/// A sink's frames, and the place of the first one of a kind after a time.
fn find(record: &mut Record, sink: usize, kind: u8, ms: u64) -> (&mut Vec<Frame>, usize) {
    let (from, frames) = (record.start + ms * MS, &mut record.sinks[sink].frames);
    let place = frames
        .iter()
        .position(|frame| frame.kind == kind && frame.at > from)
        .expect("the true record has such a frame");
    (frames, place)
}

fn frame(record: &mut Record, sink: usize, kind: u8, ms: u64) -> &mut Frame {
    let (frames, place) = find(record, sink, kind, ms);
    &mut frames[place]
}

fn next_message(frames: &[Frame], place: usize) -> usize {
    (place + 1..).find(|next| frames[*next].kind == MESSAGE).unwrap()
}

fn remove(record: &mut Record, sink: usize, kind: u8, ms: u64) {
    let (frames, place) = find(record, sink, kind, ms);
    frames.remove(place);
}

/// Turns the video's messages of a time into numbered losses.
fn lose(record: &mut Record, from: u64, until: u64) {
    let span = record.start + from * MS..record.start + until * MS;
    for frame in record.sinks[VIDEO]
        .frames
        .iter_mut()
        .filter(|frame| frame.kind == MESSAGE && span.contains(&frame.at))
    {
        (frame.kind, frame.value) = (LOST, 1);
    }
}

fn centre(record: &mut Record) -> &mut Life {
    record.lives.iter_mut().find(|life| life.node == Node::Centre(0)).unwrap()
}

type Lie = (&'static str, u32, fn(&mut Record));

const LIES: [Lie; 23] = [
    ("a changed byte", 1, |record| frame(record, VIDEO, MESSAGE, 1000).hash ^= 1),
    ("a repeated message", 1, |record| {
        let (frames, place) = find(record, CAMERA, MESSAGE, 1000);
        frames.insert(place + 50, frames[place]);
    }),
    ("two messages swapped", 1, |record| {
        let (frames, place) = find(record, VIDEO, MESSAGE, 1000);
        let next = next_message(frames, place);
        frames.swap(place, next);
    }),
    ("another crane's message", 1, |record| {
        let other = *frame(record, OTHER_VIDEO, MESSAGE, 1000);
        let own = frame(record, VIDEO, MESSAGE, 1000);
        (own.source, own.index, own.hash) = (other.source, other.index, other.hash);
    }),
    ("a message 0.1 ms late, with no report", 2, |record| {
        record.sinks[VIDEO].frames.retain(|frame| frame.kind != LATE);
        let Frame { source, index, .. } = *frame(record, VIDEO, MESSAGE, 1000);
        frame(record, VIDEO, MESSAGE, 1000).at =
            record.sources[source as usize].sends[index as usize].after + 60 * MS + MS / 10;
    }),
    ("the last messages vanish", 2, |record| {
        let frames = &mut record.sinks[VIDEO].frames;
        frames.truncate(frames.iter().rposition(|frame| frame.kind == MESSAGE).unwrap());
    }),
    ("0.3% are lost during a cut", 3, |record| lose(record, 1000, 1013)),
    ("an old epoch's message after the new epoch", 5, |record| {
        let old = *frame(record, VIDEO, MESSAGE, 2000);
        let (frames, place) = find(record, VIDEO, MESSAGE, 4000);
        frames.insert(place, old);
    }),
    ("an epoch that is used again", 5, |record| {
        let (old, new) =
            (frame(record, VIDEO, MESSAGE, 0).epoch, frame(record, VIDEO, MESSAGE, 4000).epoch);
        record.sinks[VIDEO]
            .frames
            .iter_mut()
            .filter(|frame| frame.epoch == new)
            .for_each(|frame| frame.epoch = old);
    }),
    ("a message vanishes", 12, |record| remove(record, VIDEO, MESSAGE, 1000)),
    ("a loss report vanishes", 12, |record| remove(record, VIDEO, LOST, 5000)),
    ("two messages change numbers", 12, |record| {
        let (frames, place) = find(record, CAMERA, MESSAGE, 1000);
        let next = next_message(frames, place);
        (frames[place].number, frames[next].number) = (frames[next].number, frames[place].number);
    }),
    ("a valid_until 10 ms too late", 13, |record| {
        frame(record, VIDEO, MESSAGE, 1000).value += 10 * MS
    }),
    ("a loss is reported 120 ms after its deadline", 14, |record| {
        let frame = frame(record, VIDEO, MESSAGE, 1000);
        (frame.kind, frame.at, frame.value) = (LOST, frame.value + 122 * MS, 1);
    }),
    ("a blackout is not reported", 15, |record| remove(record, VIDEO, LINK_DOWN, 4900)),
    ("an unordered stream ends uncleanly with a gap", 17, |record| {
        remove(record, CAMERA, MESSAGE, 2000)
    }),
    ("refusals are not logged", 19, |record| {
        centre(record).lines.retain(|line| line.text("event") != "refused")
    }),
    ("an honest relay is blamed", 22, |record| {
        centre(record).lines.push(Line(r#"{"alarm":"relay_quarantined"}"#.into()))
    }),
    ("a restart takes 600 ms", 23, |record| lose(record, 3200, 3800)),
    ("the survivor reports no end", 24, |record| remove(record, CAMERA, EPOCH_ENDED, 3000)),
    ("an end names the wrong number", 24, |record| {
        frame(record, CAMERA, EPOCH_ENDED, 3000).number += 1
    }),
    ("SIGTERM ends an epoch uncleanly", 25, |record| {
        frame(record, VIDEO, EPOCH_ENDED, 7000).value = 0
    }),
    ("a relay crashes", 30, |record| record.lives[0].signalled = None),
];

/// In a phased case: the video with no frames, and one with frames.
const BARE: usize = 0;
const FRAMED: usize = 1;

fn not_reading(record: &mut Record) -> &mut Sink {
    record.sinks.iter_mut().find(|sink| sink.unread.1 > 0).expect("a client stopped reading")
}

fn drop_frames(record: &mut Record, kind: u8) {
    record.sinks[FRAMED].frames.retain(|frame| frame.kind != kind);
}

fn drop_lines(record: &mut Record, event: &str) {
    record.lives.iter_mut().for_each(|life| life.lines.retain(|line| line.text("event") != event));
}

/// Every process raises an alarm as the traffic starts. The machine has held it up so many milliseconds before.
fn raise(record: &mut Record, alarm: &str, ago: &[u64]) {
    drop_lines(record, "alarm");
    let time = record.start;
    let line = Line(format!(r#"{{"time_ns":{time},"event":"alarm","alarm":"{alarm}"}}"#));
    record.lives.iter_mut().for_each(|life| life.lines.push(line.clone()));
    let mut nodes = Vec::new();
    for life in &record.lives {
        nodes.extend((!nodes.contains(&life.node)).then_some(life.node));
    }
    let stops = |node| {
        ago.iter().map(move |ms| Holdup { node, thread: 0, began: time - ms * MS, lost: 30 * MS })
    };
    record.holdups = nodes.into_iter().flat_map(stops).collect();
}

/// The same for an overload, when every process has been woken so many milliseconds before.
fn raise_after_pauses(record: &mut Record, ago: [u64; 2]) {
    raise(record, "overloaded", &ago);
    record.wakes = record.holdups.drain(..).map(|it| (it.node, it.began)).collect();
}

const PHASED_LIES: [Lie; 33] = [
    ("a changed byte", 1, |record| record.sinks[BARE].frames[9].hash ^= 1),
    ("a repeated message", 1, |record| record.sinks[BARE].frames.copy_within(8..9, 9)),
    ("two messages swapped", 1, |record| record.sinks[BARE].frames.swap(8, 9)),
    ("a bare message vanishes", 20, |record| _ = record.sinks[BARE].frames.remove(9)),
    ("losses are not logged", 20, |record| drop_lines(record, "lost")),
    ("losses are not reported", 12, |record| drop_frames(record, LOST)),
    ("the very last send gets no number", 12, |record| {
        record.sources.iter_mut().for_each(|it| it.sends.extend(it.sends.last().copied()))
    }),
    ("a gap, though the client was reading", 12, |record| not_reading(record).unread = (0, 0)),
    ("a gap after the client has read again", 12, |record| {
        let frames = &mut not_reading(record).frames;
        let mut messages = (0..frames.len()).filter(|it| frames[*it].kind == MESSAGE);
        frames.remove(messages.nth_back(1).unwrap());
    }),
    ("bare messages are silently late", 2, |record| {
        drop_lines(record, "late");
        record.sinks[BARE].frames.iter_mut().for_each(|frame| frame.at += 60 * MS);
    }),
    ("messages come after their valid_until", 13, |record| {
        drop_frames(record, LATE);
        let messages = record.sinks[FRAMED].frames.iter_mut().filter(|it| it.kind == MESSAGE);
        messages.for_each(|frame| frame.value = frame.at - MS);
    }),
    ("epochs are not announced", 5, |record| drop_frames(record, NEW_EPOCH)),
    ("epochs' ends are not told", 24, |record| drop_frames(record, EPOCH_ENDED)),
    ("senders know nothing of their epochs", 24, |record| drop_lines(record, "new_epoch")),
    ("pauses end epochs", 24, |record| {
        record.phases.iter_mut().for_each(|it| it.kind = Kind::Stall)
    }),
    ("a blackout is not reported", 15, |record| drop_frames(record, LINK_DOWN)),
    ("a blackout's end is not reported", 15, |record| drop_frames(record, LINK_UP)),
    ("refusals are not logged", 19, |record| drop_lines(record, "refused")),
    ("a lower generation takes over", 29, |record| {
        record.lives.iter_mut().for_each(|life| life.generation = u32::MAX - life.generation)
    }),
    ("a stream is stuck", 26, |record| {
        let from = record.phases[record.phases.len() - 2].from;
        record.sinks[FRAMED].frames.retain(|frame| frame.at < from);
    }),
    ("a datagram over the MTU", 21, |record| record.wire.oversize += 1),
    ("a readable datagram", 57, |record| record.wire.readable += 1),
    ("an overload on a machine that kept time", 22, |record| raise(record, "overloaded", &[])),
    ("an overload after one holdup", 22, |record| raise(record, "overloaded", &[1])),
    ("an overload after one pause and one holdup", 22, |record| {
        raise(record, "overloaded", &[1]);
        record.wakes = record.holdups.iter().map(|it| (it.node, it.began)).collect();
    }),
    ("an overload after one holdup of each of two threads", 22, |record| {
        raise(record, "overloaded", &[1, 51]);
        record.holdups.iter_mut().zip(0..).for_each(|(it, thread)| it.thread = thread);
    }),
    ("a peer's overload on such a machine", 22, |record| raise(record, "peer_overloaded", &[])),
    ("an overload long after the machine was starved", 22, |record| {
        raise(record, "overloaded", &[1050, 1100, 1150])
    }),
    ("an overload after pauses a second apart", 22, |record| raise_after_pauses(record, [1, 1001])),
    ("a console's overload when only its crane has stuttered", 22, |record| {
        raise_after_pauses(record, [1, 91]);
        record.wakes.retain(|it| !matches!(it.0, Node::Centre(_)));
    }),
    ("another alarm on a starved machine", 22, |record| raise(record, "other", &[1, 51])),
    ("a hop carries 110% of its rate", 21, |record| {
        let lane =
            Lane { path: 0, fullest: 45_000_000 / 8 * 11 / 10, ..record.wire.lanes[0].clone() };
        record.wire.lanes.push(lane);
    }),
    ("one message in 400 misses its deadline", 3, |record| {
        let frames = record.sinks.iter_mut().flat_map(|sink| &mut sink.frames);
        frames.step_by(400).for_each(|frame| frame.at += 60 * MS);
    }),
];

/// One finding for each lie, which is broken if the lie was not caught.
pub fn findings(case: &Case, record: &Record) -> Vec<Finding> {
    let lies: &[Lie] = match case.name {
        "self-test" => &LIES,
        "every-fault-briefly" => &PHASED_LIES,
        _ => return Vec::new(),
    };
    let has_holes = !Judge::new(case, record).is_whole(&record.sinks[BARE]);
    // The machine's own stalls must not excuse a lie.
    let mut calm =
        Record { clients: Timing::default(), canaries: Timing::default(), ..record.clone() };
    calm.wire.timing = Timing::default();
    calm.sinks.iter_mut().for_each(|sink| sink.overflows = 0);
    let count = |record: &Record, promise, verdict| -> u64 {
        let findings = Judge::new(case, record).findings;
        findings
            .iter()
            .filter(|finding| finding.promise == promise && finding.verdict == verdict)
            .map(|finding| finding.bad)
            .sum()
    };
    let mut all = Vec::new();
    let mut say = |caught: bool, promise, about: &str| {
        let verdict = if caught { Verdict::Held } else { Verdict::Broken };
        // On a busy machine the true record may have missed these rates and times already.
        let is_timed = match promise {
            3 => true,
            14 | 15 | 23 | 25 => !case.phased,
            2 | 20 => has_holes,
            _ => false,
        };
        all.push(Finding {
            promise,
            verdict,
            is_timed,
            bad: u64::from(!caught),
            text: format!("the judge must catch this: {about}"),
        });
    };
    for &(about, promise, lie) in lies {
        let mut false_record = calm.clone();
        lie(&mut false_record);
        say(
            count(&false_record, promise, Verdict::Broken) > count(&calm, promise, Verdict::Broken),
            promise,
            about,
        );
    }
    if case.phased {
        return all;
    }
    let mut stalled = calm.clone();
    lose(&mut stalled, 1000, 1013);
    frame(&mut stalled, CAMERA, MESSAGE, 1000).hash ^= 1;
    stalled.wire.timing.stalls.push((record.start + 990 * MS, record.start + 1010 * MS));
    let spoiled = Judge::new(case, &stalled).timing().0 && count(&stalled, 3, Verdict::Spoiled) > 0;
    say(spoiled, 3, "losses while a proxy has stalled, which are `spoiled`");
    say(
        count(&stalled, 1, Verdict::Broken) > 0,
        1,
        "a changed byte at that time, which still counts",
    );

    // The centre ends crane 1's first epoch so long after its restart, on a starved rig. That, or a node, then stalls for so long.
    let late_ends = |after: u64, stall: u64, node: Option<Node>| {
        let mut starved = calm.clone();
        // The restart is put where it was planned, since a late one would run into the blackout.
        let (killed, back) = (record.start + 3000 * MS, record.start + 3200 * MS);
        let mut lives = starved.lives.iter_mut().filter(|it| it.node == Node::Crane(1));
        lives.next().and_then(|it| it.signalled.as_mut()).expect("it was killed").0 = killed;
        lives.next().expect("it has restarted").started = back;
        starved.wire.timing.over_1ms = 1;
        starved.wire.timing.stalls.extend(node.is_none().then_some((back, back + stall)));
        let holdup = |node| Holdup { node, thread: 0, began: back + stall, lost: stall };
        starved.holdups = Vec::from_iter(node.map(holdup));
        frame(&mut starved, CAMERA, EPOCH_ENDED, 3000).at = back + after;
        count(&starved, 24, Verdict::Broken)
    };
    for (stall, node, is_late, about) in [
        (100, None, true, "an end that is later than a stall explains"),
        (300, None, false, "an end that a stall explains, which holds"),
        (
            200,
            Some(Node::Crane(1)),
            true,
            "an end that is later than its crane's wait for a core explains",
        ),
        (400, Some(Node::Crane(1)), false, "an end that its crane's wait explains, which holds"),
        (400, Some(Node::Crane(2)), true, "a late end while another crane waits for a core"),
    ] {
        let count = |after| late_ends(after, stall * MS, node);
        say((count(RESUME + 300 * MS) > count(0)) == is_late, 24, about);
    }
    all
}
