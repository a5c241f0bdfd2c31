//! Fuzzes the memory that the service shares with an application, which may write anything there at any time.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;

use hawser::ring::{Bell, Label, Reader, StreamMemory, Writer};
use hawser::{Direction, MAX_MESSAGE};
use hawser_proto::{Epoch, Seq, Time, TimeDelta};

use crate::tape::Tape;

/// Where a send stream's ring of messages has its positions, and its bytes. See `hawser::ring`.
const PLACES: [u64; 4] = [256, 264, 384, 4_096 + (136 << 10)];
const MOST_RECORDS: usize = ((1 << 20) + (72 << 10)) / 64;
const SLOTS: usize = 100;

/// Until the memory is spoilt, the reader gets exactly what was written. After that neither side panics, loops or
/// leaves its bounds.
pub fn ring(input: &[u8]) {
    let (memory, file) =
        StreamMemory::create(Direction::Send, TimeDelta::ZERO, hawser_proto::Rate(0)).unwrap();
    let (bell, bell_file) = Bell::create().unwrap();
    let (ring, files) = (memory.inbound(), [file, bell_file].map(File::from));
    let (mut writer, mut reader) = (Writer::new(ring.clone()), Reader::new(ring));
    let (mut tape, mut bytes, mut is_spoilt) = (Tape(input), Vec::new(), false);
    let (mut written, mut released) = (VecDeque::new(), 0);
    while !tape.is_over() {
        match tape.below(6) {
            0 | 1 => {
                let (len, fill, time) =
                    (tape.len(MAX_MESSAGE), tape.byte(), Time::from_nanos(tape.number(0)));
                let label = Label::Message {
                    epoch: Epoch(1),
                    seq: Seq(writer.position()),
                    sent_at: time,
                    then: time,
                };
                let payload = Vec::from_iter((0..len).map(|index| fill ^ (index % 251) as u8));
                for _ in 0..=tape.below(8) {
                    written.extend(
                        writer.push(&label, &payload).then(|| (label.clone(), payload.clone())),
                    );
                }
                writer.publish();
                bell.mark(tape.below(SLOTS) as u32);
            }
            2 | 3 => {
                let (mut is_whole, mut count) = (reader.look().is_ok(), 0);
                let most = if tape.flag() { tape.below(8) } else { usize::MAX };
                while count < most
                    && let Ok(Some(label)) = reader.pop().inspect_err(|_| is_whole = false)
                {
                    reader.read_payload(&mut bytes);
                    count += 1;
                    assert!(bytes.len() <= MAX_MESSAGE && count <= MOST_RECORDS);
                    assert!(
                        is_spoilt
                            || written.pop_front().is_some_and(|it| it.0 == label && it.1 == bytes)
                    );
                }
                assert!(is_spoilt || (is_whole && (count == most || written.is_empty())));
                reader.release(reader.position());
                bell.take(SLOTS, |slot| assert!((slot as usize) < SLOTS));
            }
            4 => {
                let place =
                    tape.pick(&PLACES) + if tape.flag() { 8 * tape.len(20_000) as u64 } else { 0 };
                let honest = tape.pick(&[writer.position(), reader.position(), 1 << 32 | 1, 12]);
                files[0].write_at(&tape.number(honest).to_ne_bytes(), place).unwrap();
                is_spoilt = true;
            }
            _ => {
                _ = files[1]
                    .write_at(&tape.number(u64::MAX).to_ne_bytes(), 8 * tape.below(32) as u64)
            }
        }
        let earlier = std::mem::replace(&mut released, writer.released());
        assert!((earlier..=writer.position()).contains(&released));
    }
}
