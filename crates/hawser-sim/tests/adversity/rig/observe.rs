//! What a test can ask of a rig, and demand of it.

use std::collections::BTreeSet;
use std::ops::Range;

use hawser_proto::{Alarm, ConnectionEvent, Epoch, Group};
use hawser_sim::world::SentMessage;

use super::{MS, Nanos, Rig};

fn begun(event: ConnectionEvent) -> Option<Epoch> {
    if let ConnectionEvent::NewEpoch(epoch) = event { Some(epoch) } else { None }
}

fn count_missed<'a>(sent: impl Iterator<Item = &'a SentMessage> + Clone) -> (usize, usize) {
    assert!(sent.clone().next().is_some(), "nothing was sent");
    (sent.clone().filter(|message| message.delivered_in.is_none()).count(), sent.count())
}

impl Rig {
    /// What an end has told its application, in all its lives.
    pub fn events(&self, end: usize) -> impl Iterator<Item = ConnectionEvent> {
        self.history().events.iter().filter(move |told| told.end == end).map(|told| told.event)
    }

    pub fn epochs(&self, end: usize) -> Vec<Epoch> {
        self.events(end).filter_map(begun).collect()
    }

    /// The epochs of one stream at one end.
    pub fn epochs_of(&self, stream: usize, end: usize) -> Vec<Epoch> {
        let told = self.history().events.iter();
        let events = told.filter(|it| (it.stream, it.end) == (Some(stream), end));
        events.filter_map(|told| begun(told.event)).collect()
    }

    pub fn alarms(&self, end: usize) -> Vec<Alarm> {
        let raised = |event| if let ConnectionEvent::Alarm(it) = event { Some(it) } else { None };
        self.events(end).filter_map(raised).collect()
    }

    /// The streams whose data a relay has sent on since then.
    pub fn streams_since(&self, relay: usize, since: Nanos) -> Vec<usize> {
        let recent = self.tap().forwarded[relay].iter().rev().take_while(|it| it.at >= since);
        recent
            .map(|it| (it.connection.0 / Group::SIZE) as usize)
            .collect::<BTreeSet<_>>()
            .into_iter()
            .collect()
    }

    /// The bytes of every message of the first stream.
    pub fn messages(&self) -> impl Iterator<Item = Vec<u8>> {
        let sent = self.history().messages.iter().filter(|message| message.stream == 0);
        sent.zip(0..).map(|(message, index)| {
            let mut bytes = vec![0; message.len];
            self.payloads.fill(index, &mut bytes);
            bytes
        })
    }

    /// Of all the messages offered then, how many were not delivered, and how many there were.
    pub fn missed(&self, during: Range<Nanos>) -> (usize, usize) {
        count_missed(self.history().messages.iter().filter(|it| during.contains(&it.at)))
    }

    /// The same for one stream.
    pub fn missed_of(&self, stream: usize, during: Range<Nanos>) -> (usize, usize) {
        let sent = self.history().messages.iter();
        count_missed(sent.filter(|it| it.stream == stream && during.contains(&it.at)))
    }

    /// For each stream, the messages that have been reported as lost. Unlike the history, this covers
    /// senders that share a thread.
    pub fn losses(&self) -> Vec<u64> {
        self.checkers().map(|it| it.verdict()).map(|it| it.lost + it.late_reported).collect()
    }

    /// Demands the safety promises, and that no datagram was over its hop's MTU. The checker cannot
    /// judge timeliness here, because it knows only the scenario's faults and not the test's.
    pub(super) fn expect_no_breach(&self) {
        let honest = self.checkers().enumerate().filter(|it| Some(it.0) != self.hostile);
        for verdict in honest.map(|(_, checker)| checker.verdict()) {
            assert_eq!(verdict.breaches(), 0, "{:?}", verdict.examples);
        }
        for (&(end, path), &longest) in &self.tap().longest {
            let mtu = self.mtus[path][self.ends[end].end as usize];
            assert!(longest <= mtu.into(), "{longest} bytes are over end {end}'s MTU of {mtu}");
        }
    }

    /// Stops the traffic and waits, until every number must have been accounted for.
    pub fn settle(&mut self) {
        self.quiet = true;
        self.run(400 * MS);
        assert!(self.checkers().all(|checker| checker.has_seen_every_number()), "silently missing");
    }

    /// Settles, and demands that every message since then was delivered.
    #[track_caller]
    pub fn expect_no_miss(&mut self, since: Nanos) {
        self.settle();
        let (missed, sent) = self.missed(since..self.now());
        assert_eq!(missed, 0, "of {sent}");
    }

    /// Settles, and demands the 99.9% of the messages since then.
    #[track_caller]
    pub fn expect_the_promise(&mut self, since: Nanos) {
        self.settle();
        let (missed, sent) = self.missed(since..self.now());
        assert!(missed * 1_000 <= sent, "{missed} of {sent} missed");
    }

    #[track_caller]
    pub fn expect_one_epoch(&self) {
        for end in 0..self.ends.len() {
            assert_eq!(self.epochs(end).len(), 1, "at end {end}");
        }
    }
}
