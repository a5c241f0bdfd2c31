//! The counters of a stream and of a path, in one shape for both roles.

use hawser_proto::Delays;
use serde::{Deserialize, Serialize};

use hawser::stats::{ProtocolStats, StreamSnapshot};

macro_rules! counters {
    ($(#[$about:meta])* $name:ident { $($(#[$meaning:meta])* $field:ident,)* }) => {
        $(#[$about])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct $name {
            $($(#[$meaning])* pub $field: u64,)*
        }

        impl $name {
            pub(super) fn since(&self, earlier: &Self) -> Self {
                Self { $($field: self.$field.saturating_sub(earlier.$field),)* }
            }

            pub(super) fn add(&mut self, more: &Self) {
                $(self.$field += more.$field;)*
            }
        }
    };
}

counters! {
    /// What became of messages. Once the last has had its deadline, a sender's `sent` is its
    /// receiver's `received + repaired + lost`.
    Messages {
        /// Sender: they got a number.
        sent,
        /// Sender: the bytes of those.
        sent_bytes,
        /// Sender: of those sent, too old or too many to put on any path.
        shed,
        /// Sender: not taken, and so not numbered.
        refused,
        /// Receiver: they came in time, as sources.
        received,
        /// Receiver: they were decoded in time.
        repaired,
        /// Receiver: they were not there in time.
        lost,
        /// Receiver: of those received or repaired, the application could not be given them.
        undelivered,
        /// Receiver: of those received or repaired, they were handed over and then reported late.
        late,
    }
}

counters! {
    /// What went over a path.
    PathCounts {
        /// Bytes that a sender sent or a receiver got, with IP and UDP headers.
        bytes,
        /// Sender: sources sent.
        sources,
        /// Repairs that a sender sent, or repairs and recoded datagrams that a receiver got.
        repairs,
        /// Receiver: of those, they told the decoder something new.
        useful_repairs,
        /// Receiver: of those, they mixed a symbol that was past its deadline.
        late_repairs,
        /// Receiver: the sender's datagrams that came.
        arrived,
        /// Receiver: those that did not.
        missing,
        /// Receiver: the runs in which they went missing.
        bursts,
        /// Receiver: the times that its relay was proved to lie, and was shut out.
        shut_outs,
    }
}

impl Messages {
    /// Those whose fate this end knows.
    pub(super) fn numbered(&self) -> u64 {
        self.sent + self.received + self.repaired + self.lost
    }

    /// Those that this end knows to have missed their deadline.
    pub(super) fn missed(&self) -> u64 {
        self.shed + self.lost + self.undelivered + self.late
    }
}

/// Every counter of one stream.
#[derive(Clone, Debug, Default)]
pub(super) struct Counts {
    pub messages: Messages,
    pub delays: Delays,
    pub paths: Vec<PathCounts>,
}

impl Counts {
    pub fn zero(paths: usize) -> Self {
        Self { paths: vec![PathCounts::default(); paths], ..Self::default() }
    }

    pub fn of(stream: &StreamSnapshot) -> Self {
        match &stream.protocol {
            ProtocolStats::Sender(stats) => Self {
                messages: Messages {
                    sent: stats.sent,
                    sent_bytes: stats.message_bytes,
                    shed: stats.shed,
                    refused: stream.handover.refused,
                    ..Messages::default()
                },
                delays: Delays::default(),
                paths: Vec::from_iter(stats.paths.iter().map(|path| PathCounts {
                    bytes: path.bytes,
                    sources: path.sources,
                    repairs: path.repairs,
                    ..PathCounts::default()
                })),
            },
            ProtocolStats::Receiver(stats) => Self {
                messages: Messages {
                    received: stats.received,
                    repaired: stats.repaired,
                    lost: stats.lost,
                    undelivered: stream.handover.lost,
                    late: stream.handover.late,
                    ..Messages::default()
                },
                delays: stats.delays,
                paths: Vec::from_iter(stats.paths.iter().map(|path| PathCounts {
                    bytes: path.bytes,
                    sources: 0,
                    repairs: path.repairs,
                    useful_repairs: path.useful_repairs,
                    late_repairs: path.late_repairs,
                    arrived: path.arrived,
                    missing: path.missing,
                    bursts: path.bursts,
                    shut_outs: path.shut_outs,
                })),
            },
        }
    }

    /// A straggler takes back a path's loss. That is not shown as a fall, which Prometheus would
    /// take for a restart.
    pub fn since(&self, earlier: &Self) -> Self {
        let paths = self.paths.iter().zip(&earlier.paths);
        Self {
            messages: self.messages.since(&earlier.messages),
            delays: self.delays.since(&earlier.delays),
            paths: paths.map(|(now, earlier)| now.since(earlier)).collect(),
        }
    }

    pub fn add(&mut self, more: &Self) {
        self.messages.add(&more.messages);
        self.delays.add(&more.delays);
        self.paths.iter_mut().zip(&more.paths).for_each(|(path, more)| path.add(more));
    }
}
