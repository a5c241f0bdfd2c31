//! The attacks: the costliest traffic that we could devise for a crane with valid keys.
//!
//! Each attack is a cycle of packets, which an [`Attacker`](super::Attacker) repeats at its full rate.

use std::collections::VecDeque;
use std::ops::Range;

use hawser_codec::{MAX_NAMED, MAX_ROWS};
use hawser_proto::testing::{FIRST_NUMBER, SYMBOL_OVERHEAD, TestPeer, kind};
use hawser_proto::{ConnectionId, Group, Seq, Time, TimeDelta};

/// The distance between the two ends of a wide equation, in symbols. It just fits the decoder.
const WIDE: u64 = 15_000;
/// The missing symbols of a dense window. The others, up to [`MAX_NAMED`], are sent as sources.
const MISSING: u64 = 324;
/// The IP, hop and packet headers, and the room for an equation's header.
const MTU_OVERHEAD: usize = 152;

/// In place of a record's kind: a whole datagram, which is sent outside the trunk.
pub(super) const DATAGRAM: u8 = 0;
/// The same for all the records of a datagram in the trunk.
pub(super) const RECORDS: u8 = 2;

/// What a crane attacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// A centre that receives its stream, over three direct paths.
    Receiver,
    /// A centre that sends to it, over three direct paths.
    Sender,
    /// A relay. The attacker holds both ends of its stream.
    Relay,
}

/// One kind of costly traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// Fills the decoder with wide rows, then sends short repairs that name all their pivots.
    WideRepairs,
    /// Sends dense repairs until hundreds of symbols can be solved at once, again and again.
    FullRank,
    /// The same with an MTU of 9,000.
    JumboRank,
    /// The same, but false recoded packets complete the rank, so that the rows must be rebuilt.
    Pollution,
    /// Makes every row wide by elimination, then moves the window past them.
    Widening,
    /// The same in a new session each time, so that all the memory is allocated again.
    EpochChurn,
    /// Floods with handshake initiations.
    Handshakes,
    /// Floods with the shortest source packets. Their lengths vary, so that GSO cannot batch them.
    TinyDatagrams,
    /// Packs hundreds of messages of varying lengths into each symbol.
    TinyMessages,
    /// Holds millions of such messages behind one missing symbol, then releases them.
    HeldMessages,
    /// Floods with control packets whose high-water marks each move the window by its whole length.
    HighWaterMarks,
    /// Floods with control packets that are full of marks, for its stream and for unknown ones.
    StreamFrames,
    /// Floods with datagrams that each hold hundreds of the shortest records.
    PackedRecords,
    /// The same with the shortest records that a deferred connection may queue without limit.
    ShortRecords,
    /// Floods a sender with reports of heavy loss in long bursts.
    Reports,
    /// Floods a sender with handshake responses that fail only after the key exchange.
    FalseResponses,
    /// Makes a relay combine a full buffer of equations that each name 512 scattered symbols.
    ScatteredRepairs,
    /// The same on all eight paths that one token allows.
    ScatteredOnEightPaths,
    /// Floods a relay with the shortest packets that it forwards, of varying lengths. Each asks for a
    /// datagram of its own.
    TinyForwarded,
    /// Floods a relay with datagrams that each hold hundreds of records, half of which name a neighbour.
    PackedForwarded,
    /// Floods a relay with Attach records that fail only at their proof.
    FalseAttaches,
    /// Floods a relay with valid Initial packets.
    Initials,
}

impl Attack {
    /// Every attack, with its name on the command line.
    pub const ALL: [(Self, &str); 22] = [
        (Self::WideRepairs, "wide-repairs"),
        (Self::FullRank, "full-rank"),
        (Self::JumboRank, "jumbo-rank"),
        (Self::Pollution, "pollution"),
        (Self::Widening, "widening"),
        (Self::EpochChurn, "epoch-churn"),
        (Self::Handshakes, "handshakes"),
        (Self::TinyDatagrams, "tiny-datagrams"),
        (Self::TinyMessages, "tiny-messages"),
        (Self::HeldMessages, "held-messages"),
        (Self::HighWaterMarks, "high-water-marks"),
        (Self::StreamFrames, "stream-frames"),
        (Self::PackedRecords, "packed-records"),
        (Self::ShortRecords, "short-records"),
        (Self::Reports, "reports"),
        (Self::FalseResponses, "false-responses"),
        (Self::ScatteredRepairs, "scattered-repairs"),
        (Self::ScatteredOnEightPaths, "scattered-8-paths"),
        (Self::TinyForwarded, "tiny-forwarded"),
        (Self::PackedForwarded, "packed-forwarded"),
        (Self::FalseAttaches, "false-attaches"),
        (Self::Initials, "initials"),
    ];

    /// What it attacks.
    pub fn target(self) -> Target {
        match self {
            Self::Reports | Self::FalseResponses => Target::Sender,
            Self::ScatteredRepairs
            | Self::ScatteredOnEightPaths
            | Self::TinyForwarded
            | Self::PackedForwarded
            | Self::FalseAttaches
            | Self::Initials => Target::Relay,
            _ => Target::Receiver,
        }
    }

    /// The number of paths of the attacker's stream.
    pub fn paths(self) -> usize {
        match self.target() {
            Target::Relay if self == Self::ScatteredOnEightPaths => 8,
            Target::Relay => 1,
            Target::Receiver | Target::Sender => 3,
        }
    }

    /// Their MTU.
    pub fn mtu(self) -> u16 {
        if self == Self::JumboRank { 9_000 } else { 1_400 }
    }

    /// How often it sends a burst on each path, and how much of the path's time each burst fills.
    pub(super) fn bursts(self) -> (TimeDelta, TimeDelta) {
        match self {
            // A relay recodes only while the next hop has room, so more than this costs it less.
            Self::ScatteredRepairs | Self::ScatteredOnEightPaths => {
                (TimeDelta::from_millis(3), TimeDelta::from_millis(1))
            }
            // The longest burst that a relay forwards.
            _ => (TimeDelta::from_millis(10), TimeDelta::from_millis(10)),
        }
    }

    /// Whether its control packets carry clock samples. Without one the receiver delivers nothing, and
    /// so never gives up a missing symbol.
    pub(super) fn gives_clock_samples(self) -> bool {
        use Attack::*;
        matches!(self, TinyDatagrams | TinyMessages | HeldMessages | HighWaterMarks | StreamFrames)
    }
}

/// The packets that an attacker will send next.
pub(super) struct Script {
    pub packets: VecDeque<Packet>,
    /// The last Initial or handshake initiation that the attack can build on.
    pub captured: Vec<u8>,
    attack: Attack,
    /// Its connection's number in the group.
    member: u8,
    cycles: u64,
    /// When the first cycle was written.
    began: Time,
    next_symbol: u64,
    next_seq: u64,
    rng: fastrand::Rng,
}

#[derive(Clone)]
pub(super) struct Packet {
    pub kind: u8,
    /// The content of a control, source or repair packet. For other kinds, the whole body.
    pub content: Vec<u8>,
}

impl Script {
    pub fn new(attack: Attack, id: ConnectionId) -> Self {
        Self {
            packets: VecDeque::new(),
            captured: Vec::new(),
            attack,
            member: (id.0 % Group::SIZE) as u8,
            cycles: 0,
            began: Time::default(),
            next_symbol: FIRST_NUMBER,
            next_seq: 0,
            rng: fastrand::Rng::with_seed(1),
        }
    }

    /// Appends one cycle of the attack.
    pub fn write_cycle(&mut self, now: Time, peer: &mut TestPeer) {
        if self.cycles == 0 {
            self.began = now;
        }
        match self.attack {
            Attack::WideRepairs => self.wide_repairs(),
            Attack::FullRank | Attack::JumboRank => self.dense_window(MISSING, peer),
            Attack::Pollution => {
                self.dense_window(MISSING - 8, peer);
                for _ in 0..8 {
                    let equation = self.equation(&[window()], self.max_symbol());
                    self.push(kind::RECODED, peer.recoded(&equation));
                }
            }
            Attack::Widening | Attack::EpochChurn => self.widening(),
            Attack::Handshakes => {
                let initiation = peer.initiation(u32::MAX, 0, &peer.offer());
                (0..1_000).for_each(|_| self.push(kind::INITIATION, initiation.clone()));
            }
            Attack::TinyDatagrams => (0..64).for_each(|_| self.messages(now, 1, peer)),
            Attack::TinyMessages => (0..16).for_each(|_| self.messages(now, 260, peer)),
            Attack::HeldMessages => {
                // A message that was sent in the future never reaches its deadline.
                let future = now + TimeDelta::from_secs(60);
                (0..4_000).for_each(|_| self.messages(future, 260, peer));
                self.packets.rotate_left(1);
            }
            Attack::HighWaterMarks => {
                self.next_symbol += WIDE;
                self.messages(now, 1, peer);
                let mark = peer.mark_frame(self.next_symbol, Seq(self.next_seq));
                self.push(kind::CONTROL, [peer.control(now, true), mark].concat());
            }
            Attack::StreamFrames => self.stream_frames(now, peer),
            Attack::Reports => {
                let now = now + TimeDelta::from_nanos(self.cycles % 1_000);
                self.push(kind::CONTROL, peer.lossy_report(now, self.cycles));
            }
            Attack::FalseResponses => {
                let response = peer.false_response(&self.captured).unwrap_or_default();
                (0..100).for_each(|_| self.push(kind::RESPONSE, response.clone()));
            }
            Attack::ScatteredRepairs | Attack::ScatteredOnEightPaths => {
                // A bitmap of every other symbol of 1,024, and one byte of payload.
                let equation = [&[0, 1, 0, 0, 0, 0, 0x40, 128][..], &[0x55; 128], &[1]].concat();
                self.push(kind::REPAIR, equation);
            }
            Attack::TinyForwarded => {
                let number = (self.cycles as u32).to_be_bytes();
                self.push(
                    kind::SOURCE,
                    [&number[..], &[1; 8][..=self.cycles as usize % 8]].concat(),
                );
            }
            Attack::PackedRecords => self.records(&[self.member], kind::CONTROL, &[1]),
            Attack::ShortRecords => self.records(&[self.member], kind::CONTROL, &[1; 32]),
            Attack::PackedForwarded => {
                self.records(&[self.member, self.member - 1], kind::CONTROL, &[1])
            }
            // Claims, an instance, a proof and a hop report that all parse.
            Attack::FalseAttaches => self.records(&[self.member], kind::ATTACH, &[0; 68]),
            Attack::Initials => self.push(DATAGRAM, self.captured.clone()),
        }
        self.cycles += 1;
    }

    /// Fills a datagram with a record for each of `members` in turn. Each asks for a datagram of its own.
    fn records(&mut self, members: &[u8], kind: u8, body: &[u8]) {
        let record = |&member| [&[kind << 4 | 1, member, 0, body.len() as u8], body].concat();
        let records = Vec::from_iter(members.iter().flat_map(record));
        self.push(RECORDS, records.repeat(self.max_symbol() / records.len()));
    }

    fn wide_repairs(&mut self) {
        let pivots = FIRST_NUMBER + WIDE;
        for pivot in pivots..pivots + MAX_ROWS as u64 {
            self.repair(&[only(FIRST_NUMBER), only(pivot)], 1);
        }
        for _ in 0..4_000 {
            // Some of these come just under any limit on the work of one repair.
            let named = self.rng.u64(64..=MAX_ROWS as u64);
            self.repair(&[pivots..pivots + named; 1], 1);
        }
    }

    fn dense_window(&mut self, repairs: u64, peer: &mut TestPeer) {
        let len = self.max_symbol();
        if self.cycles.is_multiple_of(16) {
            // A source counts only if its symbol is authentic, and the same each time.
            let message = vec![1; len - SYMBOL_OVERHEAD];
            let head = (0xc000 | message.len() as u16).to_be_bytes();
            for number in window().skip(MISSING as usize) {
                let seq = ((number - FIRST_NUMBER) as u32).to_be_bytes();
                self.source(number, self.began, &[&seq[..], &head, &message].concat(), peer);
            }
        }
        (0..repairs).for_each(|_| self.repair(&[window()], len));
    }

    /// Narrow rows that share some symbols, then a wide equation for each of those symbols.
    fn widening(&mut self) {
        const SHARED: u64 = 128;
        let first = if self.attack == Attack::EpochChurn { FIRST_NUMBER } else { self.next_symbol };
        let shared = first + WIDE..first + WIDE + SHARED;
        for pivot in shared.end..shared.start + MAX_ROWS as u64 {
            self.repair(&[shared.clone(), only(pivot)], 1);
        }
        for (old, pivot) in (first..).zip(shared.rev()) {
            self.repair(&[only(old), only(pivot)], 1);
        }
        self.next_symbol += WIDE / 2;
    }

    /// Each mark of the open stream moves its window. Each of the others has to be answered.
    fn stream_frames(&mut self, now: Time, peer: &TestPeer) {
        let mut frames = peer.control(now, true);
        while frames.len() < self.max_symbol() {
            self.next_seq += 1;
            self.next_symbol += WIDE;
            frames.extend(peer.mark_frame(self.next_symbol, Seq(self.next_seq)));
            // A Mark of nothing, for a stream number from 256 to 511.
            frames.extend([8, 5, 0x41, self.rng.u8(..), 0, 0, 0]);
        }
        self.push(kind::CONTROL, frames);
    }

    /// A source with `count` messages of one to four bytes.
    fn messages(&mut self, sent_at: Time, count: u64, peer: &mut TestPeer) {
        let mut text = (self.next_seq as u32).to_be_bytes().to_vec();
        for seq in self.next_seq..self.next_seq + count {
            let len = 1 + seq as usize % 4;
            text.extend([0xc0, len as u8]);
            text.extend(&[1; 4][..len]);
        }
        self.source(self.next_symbol, sent_at, &text, peer);
        self.next_symbol += 1;
        self.next_seq += count;
    }

    fn source(&mut self, number: u64, sent_at: Time, text: &[u8], peer: &mut TestPeer) {
        let symbol = peer.symbol(number, sent_at.as_nanos() / 1_000, text);
        self.push(kind::SOURCE, [&(number as u32).to_be_bytes()[..], &symbol].concat());
    }

    fn repair(&mut self, runs: &[Range<u64>], len: usize) {
        let equation = self.equation(runs, len);
        self.push(kind::REPAIR, equation);
    }

    /// An equation over one or two runs, as in `docs/coding.md`. Its payload is not their true sum.
    fn equation(&mut self, runs: &[Range<u64>], len: usize) -> Vec<u8> {
        let size = |run: &Range<u64>| (run.end - run.start) as u16;
        let words = match runs {
            [first, second] => {
                vec![
                    0x8000 | size(first),
                    0x4000 | (second.start - first.end) as u16,
                    size(second) - 1,
                ]
            }
            _ => vec![size(&runs[0])],
        };
        let mut equation = self.rng.u16(..).to_be_bytes().to_vec();
        equation.extend((runs[0].start as u32).to_be_bytes());
        equation.extend(words.into_iter().flat_map(u16::to_be_bytes));
        equation.resize(equation.len() + len, 1);
        equation
    }

    fn max_symbol(&self) -> usize {
        usize::from(self.attack.mtu()) - MTU_OVERHEAD
    }

    fn push(&mut self, kind: u8, content: Vec<u8>) {
        self.packets.push_back(Packet { kind, content });
    }
}

/// The widest window that a dense repair can have.
fn window() -> Range<u64> {
    FIRST_NUMBER..FIRST_NUMBER + MAX_NAMED as u64
}

fn only(number: u64) -> Range<u64> {
    number..number + 1
}
