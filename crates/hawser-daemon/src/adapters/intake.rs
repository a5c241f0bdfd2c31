//! From a UDP socket's datagrams to a send stream.
//!
//! A message's deadline runs from when the kernel got it, so time spent in the socket counts.
//! Datagrams that overflow the socket are numbered in their order too, and so are reported lost.

use std::ops::Range;

use hawser::runtime::backlog::StreamEvent;
use hawser::runtime::{SendStream, Sink, Spell, SpellCause};
use hawser::stats::Failures;
use hawser_io::{Datagram, Options, Socket};
use hawser_proto::{ConnectionEvent, SendError, Seq, Time, TimeDelta};

use super::echoes::is_echo;
use crate::log::StreamLog;

/// The most batches that one turn takes from a socket, so that a fast application cannot starve the others.
const BATCHES: usize = 8;
/// So many reads empty any socket. The limit matters only if the kernel refuses to discard a flood.
pub(super) const READS_TO_THE_END: usize = 256;
/// A run of shed messages gets its line after this long, if it has not ended before. The log's thread may share its
/// core with the overloaded one.
const LOG_SHED_AFTER: TimeDelta = TimeDelta::from_millis(250);

/// Sends one stream's messages, and counts and logs those that fail.
pub(super) struct Intake {
    pub log: StreamLog,
    has_epoch: bool,
    /// When control last changed hands. What was written before that and has waited in the socket must not go.
    control_changed_at: Time,
    pub failures: Failures,
    /// They are not while the socket drops the datagrams of a paused stream.
    pub drops_are_failures: bool,
    /// Refused messages that are not in the log yet. A line for each would flood it.
    unlogged: Option<(u64, SendError)>,
    /// The same for the last run of shed messages, and when that began.
    unlogged_shed: Option<(Time, Range<Seq>)>,
}

/// Sends the message that stands for one datagram.
pub(super) struct Submit<'a, 'b> {
    intake: &'a mut Intake,
    sink: &'a mut Sink<'b>,
    now: Time,
    arrived: Time,
}

impl Intake {
    pub fn new(log: StreamLog) -> Self {
        Self {
            log,
            has_epoch: false,
            control_changed_at: Time::default(),
            failures: Failures::default(),
            drops_are_failures: true,
            unlogged: None,
            unlogged_shed: None,
        }
    }

    /// With GRO the kernel counts a dropped run as one, and the rest would be silently missing.
    pub fn socket_options() -> Options {
        Options { coalesce: false, ..Options::default() }
    }

    /// Those of a socket that applications call, and that may answer them.
    pub fn gateway_options() -> Options {
        Options { destinations: true, answers_broadcasts: true, ..Self::socket_options() }
    }

    /// Gives `take` each datagram that waits in `socket`, or a bounded number of them.
    pub fn read(
        &mut self,
        socket: &mut Socket,
        SendStream { empty_at, inbox, sink, .. }: &mut SendStream<'_>,
        mut take: impl FnMut(Datagram<'_>, Submit<'_, '_>),
    ) {
        empty_at.iter().for_each(|time| socket.was_empty_at(time.as_nanos()));
        for _ in 0..BATCHES {
            // After an error the inbox is empty, and the datagrams wait for the next turn.
            socket.recv(inbox).ok();
            let now = Time::from_nanos(inbox.read_at());
            for datagram in inbox.iter() {
                self.skip(sink, now, datagram.dropped_before);
                let arrived = Time::from_nanos(datagram.arrived);
                if !is_echo(datagram.from, self.log.peer()) {
                    take(datagram, Submit { intake: self, sink, now, arrived });
                }
            }
            self.skip(sink, now, inbox.dropped_after());
            if inbox.is_drained() {
                break;
            }
        }
    }

    /// Only numbers the datagrams that wait in `socket`, and those that it has dropped.
    pub fn shed(
        &mut self,
        socket: &mut Socket,
        SendStream { inbox, sink, .. }: &mut SendStream<'_>,
    ) {
        let mut count = 0;
        for _ in 0..BATCHES {
            socket.recv(inbox).ok();
            count += inbox.iter().count() as u32 + inbox.dropped() as u32;
            if inbox.is_drained() {
                break;
            }
        }
        self.skip(sink, Time::from_nanos(inbox.read_at()), count);
    }

    /// Within an epoch it is no change: a crane that gets its first list names the controller that it has. Nor is
    /// another desk: what a crane sends is for its watchers too, and their epoch goes on.
    pub fn begin_spell(&mut self, spell: Spell) {
        if !self.has_epoch && spell.cause != SpellCause::Desk {
            self.control_changed_at = hawser::now();
        }
    }

    pub fn notify(&mut self, event: ConnectionEvent) {
        match event {
            ConnectionEvent::NewEpoch(_) => self.has_epoch = true,
            ConnectionEvent::EpochEnded { .. } => self.has_epoch = false,
            _ => {}
        }
        self.log_shed();
        self.log_refused();
        self.log.write(StreamEvent::Connection(event));
    }

    pub fn maintain(&mut self) {
        if self
            .unlogged_shed
            .as_ref()
            .is_some_and(|(since, _)| hawser::now() - *since >= LOG_SHED_AFTER)
        {
            self.log_shed();
        }
        self.log_refused();
        self.log.poll();
    }

    /// Numbers datagrams that are lost.
    pub fn skip(&mut self, sink: &mut Sink<'_>, now: Time, dropped: u32) {
        if dropped > 0 {
            match sink.skip(now, dropped.into()) {
                Ok(first) => {
                    self.failures.lost += if self.drops_are_failures { dropped.into() } else { 0 };
                    self.note_shed(now, first, dropped.into());
                }
                Err(why) => self.refuse(dropped.into(), why),
            }
        }
    }

    pub fn note_shed(&mut self, now: Time, first: Seq, count: u64) {
        match &mut self.unlogged_shed {
            Some((_, run)) if run.end == first => run.end.0 += count,
            _ => {
                self.log_shed();
                self.unlogged_shed = Some((now, first..Seq(first.0 + count)));
            }
        }
    }

    fn log_shed(&mut self) {
        if let Some((_, run)) = self.unlogged_shed.take() {
            self.log.write(StreamEvent::shed(run.start, run.end.0 - run.start.0));
        }
    }

    pub fn refuse(&mut self, count: u64, why: SendError) {
        self.failures.refused += count;
        // No UDP datagram is too long for a message, so the reason does not vary.
        self.unlogged.get_or_insert((0, why)).0 += count;
    }

    fn log_refused(&mut self) {
        if let Some((count, why)) = self.unlogged.take() {
            self.log.write(StreamEvent::Refused { count, why });
        }
    }
}

impl Submit<'_, '_> {
    pub fn has_epoch(&self) -> bool {
        self.intake.has_epoch
    }

    /// Counts the datagram as one that has no epoch to go in.
    pub fn refuse(self) {
        self.intake.refuse(1, SendError::NoEpoch);
    }

    /// Makes the datagram a numbered loss.
    pub fn lose(self) {
        self.intake.skip(self.sink, self.now, 1);
    }

    pub fn send(self, message: &[u8]) {
        if self.arrived < self.intake.control_changed_at {
            return self.refuse();
        }
        match self.sink.send(self.now, self.arrived, message) {
            Ok(sent) if sent.shed => self.intake.note_shed(self.now, sent.seq, 1),
            Ok(_) => {}
            Err(why) => self.intake.refuse(1, why),
        }
    }
}

impl Drop for Intake {
    fn drop(&mut self) {
        self.log_shed();
        self.log_refused();
    }
}

#[cfg(test)]
mod tests {
    use hawser::runtime::Holder;

    use super::*;

    #[test]
    fn what_waits_for_an_epoch_is_refused_after_a_change_of_consoles_but_not_of_desks() {
        let (mut intake, arrived) = (Intake::new(StreamLog::for_test()), hawser::now());
        for (cause, is_refused) in [(SpellCause::Desk, false), (SpellCause::Holder, true)] {
            let (role, holder) = (hawser::Role::Responder, Holder::Unnamed);
            let (number, is_first_word, generation, desk) = Default::default();
            intake.begin_spell(Spell {
                number,
                cause,
                is_first_word,
                role,
                holder,
                generation,
                desk,
            });
            assert_eq!(arrived <= intake.control_changed_at, is_refused, "{cause:?}");
        }
    }
}
