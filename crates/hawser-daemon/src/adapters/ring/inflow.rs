//! A send stream's messages, from whichever application has it. The numbers go on from one to the next.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::mpsc::SyncSender;

use hawser::ring::{Inlet, Intook, StreamMemory, Word};
use hawser::runtime::Sink;
use hawser::runtime::backlog::StreamEvent;
use hawser::stats::Failures;
use hawser_proto::{ConnectionEvent, Epoch, SendError, Seq, Time};

use super::outflow::Outflow;
use super::places::Answer;
use crate::adapters::intake::Intake;
use crate::diagnosis::Fault;
use crate::log::StreamLog;

const CORRUPT: (Fault, &str) = (
    Fault::RingCorrupt,
    "the application has written something into its ring that is no message, and has been detached. \
     Look in it for a stray write to memory",
);
/// An application's count of its failed sends is believed up to this, so that no sum can overflow.
const MOST_REFUSED: u64 = 1 << 32;
/// The same for its sends beyond an epoch's end.
const MOST_BEYOND: u64 = 1 << 24;

pub(super) struct Inflow {
    pub intake: Intake,
    /// The epoch and its next number, while there is one.
    next: Option<(Epoch, Seq)>,
    /// The application's next number when the last epoch ended.
    pub numbered: Option<Seq>,
    source: Option<Source>,
    is_closed: bool,
}

struct Source {
    inlet: Inlet,
    memory: StreamMemory,
    /// In the worker's bell, once the application has that.
    slot: Option<u32>,
    /// A time at which none of the messages was waiting yet, if any are.
    empty_at: Option<Time>,
    /// It has sent nothing yet, and may still tell where its last ring has ended.
    is_new: bool,
    /// The session that waits for its end.
    leaving: Option<SyncSender<Answer>>,
}

impl Inflow {
    pub fn new(log: StreamLog) -> Self {
        Self {
            intake: Intake::new(log),
            next: None,
            numbered: None,
            source: None,
            is_closed: false,
        }
    }

    /// Returns the number that the application must go on from.
    pub fn attach(&mut self, memory: &StreamMemory) -> Option<Seq> {
        self.next.into_iter().for_each(|(epoch, next)| memory.numbering().begin(epoch, next));
        let inlet = Inlet::new(memory.inbound());
        self.source = Some(Source {
            inlet,
            memory: memory.clone(),
            slot: None,
            empty_at: None,
            is_new: true,
            leaving: None,
        });
        if self.is_closed {
            self.close();
        }
        self.next.map(|it| it.1)
    }

    pub fn detach(&mut self) {
        self.intake.failures = self.failures();
        self.source = None;
    }

    /// Returns the slot that it has had. With none, the application is asked to fetch its worker's bell.
    pub fn set_slot(&mut self, slot: Option<u32>) -> Option<u32> {
        let source = self.source.as_mut()?;
        source.memory.word(Word::Unbound).store(slot.is_none().into(), SeqCst);
        std::mem::replace(&mut source.slot, slot)
    }

    /// Whether an application has it that rings no bell of this worker's. If so, whether it has sent anything.
    pub fn look_if_unbound(&self) -> Option<bool> {
        self.source.as_ref().filter(|it| it.slot.is_none()).map(|it| it.inlet.has_news())
    }

    /// Takes only the messages that are waiting now, and then lets the application go.
    pub fn leave(&mut self, session: SyncSender<Answer>) {
        if let Some(source) = &mut self.source {
            source.inlet.seal();
            source.leaving = Some(session);
        }
    }

    /// Takes only the messages that are waiting now, and makes further sends fail.
    pub fn close(&mut self) {
        self.is_closed = true;
        if let Some(source) = &mut self.source {
            source.memory.word(Word::Closing).store(1, SeqCst);
            source.inlet.seal();
        }
    }

    /// Has the application go on in the successor's ring, while this one waits for its epoch's end.
    pub fn note_replaced(&self) {
        self.source.iter().for_each(|it| it.memory.word(Word::Replaced).store(1, SeqCst));
    }

    pub fn is_leaving(&self) -> bool {
        self.source.as_ref().is_some_and(|it| it.leaving.is_some())
    }

    pub fn has_more(&self) -> bool {
        self.source.as_ref().is_some_and(|it| it.inlet.has_more())
    }

    /// The bell has rung for messages that were not waiting at `empty_at`.
    pub fn note_messages(&mut self, empty_at: Time) {
        if let Some(source) = &mut self.source {
            source.empty_at.get_or_insert(empty_at);
            source.inlet.prefetch();
        }
    }

    /// Returns false if the ring is corrupt.
    pub fn feed(
        &mut self,
        sink: &mut Sink<'_>,
        scratch: Option<&mut Vec<u8>>,
        outflow: &mut Outflow,
    ) -> bool {
        let Self { intake, next, source: Some(source), .. } = self else { return true };
        if source.is_new {
            source.is_new = !source.inlet.has_news();
            source.memory.take_last_place().into_iter().for_each(|it| sink.raise_end(it.0, it.1));
        }
        let empty_at = source.empty_at.unwrap_or_else(hawser::now);
        let outcome = source.inlet.feed(sink, next, empty_at, scratch, |it| match it {
            Intook::Shed(first, count) => {
                intake.note_shed(empty_at, first, count);
                outflow.tell(StreamEvent::shed(first, count));
            }
            Intook::Stale(count) => intake.refuse(count, SendError::NoEpoch),
        });
        source.empty_at.take_if(|_| !source.inlet.has_more());
        outcome.inspect_err(|_| intake.log.write_alarm(CORRUPT)).is_ok()
    }

    pub fn notify(&mut self, event: ConnectionEvent) {
        let numbering = self.source.as_ref().map(|it| it.memory.numbering());
        match event {
            ConnectionEvent::NewEpoch(epoch) => {
                self.next = Some((epoch, Seq(0)));
                numbering.iter().for_each(|it| it.begin(epoch, Seq(0)));
            }
            ConnectionEvent::EpochEnded { .. } => {
                self.numbered = self.next.take().and_then(|(epoch, next)| {
                    Some(numbering?.end(epoch)).filter(|it| it.0 <= next.0 + MOST_BEYOND)
                })
            }
            _ => {}
        }
        self.intake.notify(event);
    }

    pub fn failures(&self) -> Failures {
        let refused =
            self.source.as_ref().map_or(0, |it| it.memory.word(Word::Refused).load(Relaxed));
        let own = self.intake.failures;
        Failures { refused: own.refused + refused.min(MOST_REFUSED), ..own }
    }
}
