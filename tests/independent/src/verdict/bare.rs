//! Turns a plain gateway's bare messages and JSON lines into the frames that it would have sent.

use crate::record::{Got, Line, What};

/// Each message gets the next number that no line reports lost. If the lines are wrong, a number is left without
/// a message, a message without an epoch, or a message with a number that does not fit its index.
pub fn frames<'a>(messages: &[Got], lines: impl Iterator<Item = &'a Line>) -> Vec<Got> {
    let mut messages = messages.iter().copied();
    let (mut frames, mut next) = (Vec::new(), 0);
    for line in lines {
        let (epoch, first, count) = (line.epoch(), line.first, line.count);
        let (what, numbers_before, then) = match line.event.as_str() {
            "new_epoch" => (What::NewEpoch, 0, 0),
            "lost" => (What::Lost { first, count }, first, first + count),
            "epoch_ended" => {
                (What::Ended { next: line.next, clean: line.clean }, line.next, line.next)
            }
            "late" => (What::Late { first, count }, 0, next),
            "link_down" => (What::LinkDown, 0, next),
            "link_up" => (What::LinkUp, 0, next),
            _ => continue,
        };
        for (place, mut message) in (next..numbers_before).zip(&mut messages) {
            if let What::Message { number, .. } = &mut message.what {
                *number = place;
            }
            frames.push(Got { epoch, ..message });
        }
        frames.push(Got { at: line.time_ns, host: 0, epoch, what });
        next = then;
    }
    frames.extend(messages);
    frames
}
