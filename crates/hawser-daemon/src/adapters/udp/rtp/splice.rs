//! Joins the cameras that a desk gets, one after another, into one RTP source (RFC 6828).
//!
//! A player that meets other numbers and timestamps keeps showing the old crane's last picture. So the source also
//! outlasts the desk's process. `journal/decisions/rtp.md` has what real players do.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::SystemTime;

use hawser_proto::{Time, TimeDelta};

use super::packet::{self, Position, Translation};
use super::saved::{Known, SavedSource, SavedSources};

/// A source that is new within an epoch is the same camera after a restart, if the last has been silent for this long.
const RESTART_AFTER: TimeDelta = TimeDelta::from_millis(200);
/// Only the player's SDP has the clock's rate. So it is the nearest of these to what a camera has shown in at least this time.
const CLOCK_RATES: [u64; 5] = [90_000, 48_000, 44_100, 16_000, 8_000];
const MEASURE_OVER: TimeDelta = TimeDelta::from_secs(2);
/// A longer step could be taken for one backwards.
const LONGEST_STEP: u64 = 1 << 30;
/// A player takes a packet for one of the same run if its number is less than so far ahead or behind (RFC 3550, appendix A.1).
const MAX_DROPOUT: i16 = 3_000;
const MAX_MISORDER: i16 = 100;
/// Timestamps may stray so far from the times of sending, as when pictures are coded out of order.
const TIME_STRAYS: TimeDelta = TimeDelta::from_secs(1);
/// The saved number is up to so far ahead, and is saved again when half of that is left. A player takes a step of
/// under 3,000 for a loss (RFC 3550, appendix A.1).
const LEAD: u16 = 2_900;
/// NTP counts from 1900.
const NTP_AT_UNIX_EPOCH: u64 = 2_208_988_800 << 32;

/// A camera may send several sources to one port, such as video and FEC. Each follows the last camera's of its payload
/// type, so there are at most 128.
pub struct Splice {
    sources: Vec<Source>,
    player: SocketAddr,
    /// The port that the player has had them from, or zero.
    pub from_port: u16,
    /// A camera's numbers or timestamps have jumped within an epoch.
    pub wants_keyframe: bool,
    saved: SavedSources,
    /// Its times are so far ahead of the protocol's, so that they can lie before the boot.
    ahead: TimeDelta,
}

/// One source that the player knows.
struct Source {
    /// One bit for each that leads a new SSRC to this source, and for each that the present SSRC has used.
    payload_types: u128,
    used_types: u128,
    /// From the present camera to the player.
    translation: Translation,
    /// The newest packet as the player got it, and when it was sent.
    last: (Position, Time),
    /// The number after which the next process would go on.
    saved_number: u16,
    /// The number that the translation has begun with.
    first_number: u16,
    /// The number before that, while a player may still ask for it. The player never gets it, so it sees a loss, and
    /// does not decode the new camera's differences onto the old one's picture.
    gap: Option<u16>,
    /// The timestamp from which the clock's rate is measured.
    since: (u32, Time),
    clock_rate: u64,
    /// The numbers and timestamps of its latest packets, oldest first. A NACK can bring any of them again.
    recent: VecDeque<(u16, u32)>,
    /// It has had a packet in this epoch.
    is_taken: bool,
}

impl Splice {
    /// Goes on with what this player has had.
    pub fn new(player: SocketAddr, saved: SavedSources) -> Self {
        let Known { from_port, sources } = saved.of(player);
        let sources = sources.into_iter().map(Source::from).collect();
        let mut own =
            Self { sources, player, from_port, wants_keyframe: false, saved, ahead: wall_ahead() };
        // The wall clock may have been set back.
        own.sources.iter_mut().for_each(|it| it.last.1 = it.last.1.min(hawser::now() + own.ahead));
        own
    }

    pub fn begin_epoch(&mut self) {
        self.sources.iter_mut().for_each(|it| it.is_taken = false);
    }

    pub fn translations(&self) -> Vec<Translation> {
        self.sources.iter().filter(|it| it.is_taken).map(|it| it.translation).collect()
    }

    /// Whether a packet must be left out. It may be of another source of its payload type while the present one still
    /// runs: a player would follow its numbers, and take all later ones for old. Or it may fill a translation's gap.
    pub fn is_foreign(&self, packet: &[u8], sent_at: Time) -> bool {
        let Some(own) = packet::position(packet) else { return false };
        self.index_of(own, packet[1] & 0x7f).map(|it| &self.sources[it]).is_some_and(|it| {
            let sent_at = sent_at + self.ahead;
            it.is_taken
                && if it.translation.from == own.source {
                    it.gap == Some(it.translation.apply(own).number)
                        && (sent_at - it.last.1 < RESTART_AFTER || !it.is_break(own, sent_at))
                } else {
                    it.used_types & 1 << (packet[1] & 0x7f) != 0 && !it.is_break(own, sent_at)
                }
        })
    }

    fn index_of(&self, own: Position, kind: u8) -> Option<usize> {
        let known =
            self.sources.iter().position(|it| it.is_taken && it.translation.from == own.source);
        known.or_else(|| self.owner_of(kind))
    }

    fn owner_of(&self, kind: u8) -> Option<usize> {
        self.sources.iter().position(|it| it.payload_types & 1 << kind != 0)
    }

    /// Two types may share an SSRC at one camera, and not at the next. The lower one keeps its source, since FEC
    /// usually has the higher. Returns this packet's source, if it has one.
    fn regroup(&mut self, own: Position, kind: u8) -> Option<usize> {
        loop {
            let index = self.index_of(own, kind)?;
            let free = self.owner_of(kind).filter(|&it| !self.sources[it].is_taken);
            let source = &mut self.sources[index];
            if !source.is_taken || source.used_types & 1 << kind != 0 {
                return Some(index);
            }
            let is_lower = u32::from(kind) < source.used_types.trailing_zeros();
            if source.translation.from == own.source {
                let better = free.filter(|_| is_lower);
                source.is_taken = better.is_none();
                return better.or(Some(index));
            }
            source.payload_types &= !if is_lower { source.used_types } else { 1 << kind };
            source.is_taken = !is_lower;
        }
    }

    /// Rewrites an RTP packet's header. Returns whether it has begun another translation.
    pub fn pass(&mut self, packet: &mut [u8], sent_at: Time) -> bool {
        let Some(own) = packet::position(packet) else { return false };
        let (kind, sent_at) = (packet[1] & 0x7f, sent_at + self.ahead);
        let (index, has_new_type) = (self.regroup(own, kind), self.owner_of(kind).is_none());
        let sources = &mut self.sources;
        let index = index.unwrap_or_else(|| {
            let mut new = Source::first(self.player, kind, sent_at);
            // This type may have begun the source that it has now left.
            while sources.iter().any(|it| it.last.0.source == new.last.0.source) {
                new.last.0.source[3] = new.last.0.source[3].wrapping_add(1);
            }
            sources.push(new);
            sources.len() - 1
        });
        let source = &mut sources[index];
        source.payload_types |= u128::from(has_new_type) << kind;
        if !source.is_taken || source.translation.from != own.source {
            source.used_types = 0;
        }
        source.used_types |= 1 << kind;
        let (was_taken, clock_rate) = (source.is_taken, source.clock_rate);
        let is_new = source.pass(packet, own, sent_at);
        self.wants_keyframe |= is_new && was_taken;
        let number = source.last.0.number;
        if has_new_type
            || source.clock_rate != clock_rate
            || !(LEAD / 2..=LEAD).contains(&source.saved_number.wrapping_sub(number))
        {
            source.saved_number = number.wrapping_add(LEAD);
            self.save();
        }
        is_new
    }

    /// A player lines its streams up by the wall clocks in their sender reports. So each camera's is set to the desk's, at
    /// its first report and after a step. Returns whether this one has changed a translation.
    pub fn follow_clock(&mut self, compound: &[u8], sent_at: Time) -> bool {
        let Some(reported) = packet::reported_clock(compound) else { return false };
        let own = ntp_span((sent_at + self.ahead).as_nanos()).wrapping_add(NTP_AT_UNIX_EPOCH);
        // The echo of a report has only its middle bits.
        let ahead = own.wrapping_sub(reported) & !0xffff;
        let strays = |known: u64| {
            ahead.wrapping_sub(known).cast_signed().unsigned_abs()
                > ntp_span(TIME_STRAYS.as_nanos())
        };
        let source =
            self.sources.iter_mut().find(|it| it.is_taken && compound[4..8] == it.translation.from);
        let clock = source.map(|it| &mut it.translation.clock).filter(|it| it.is_none_or(strays));
        clock.map(|it| *it = Some(ahead)).is_some()
    }

    /// Rewrites a camera's RTCP. Returns whether any of it is for the player, whose source outlasts the camera's. A report
    /// that comes before its camera's first picture cannot be translated.
    pub fn pass_rtcp(&self, compound: &mut Vec<u8>) -> bool {
        packet::remove_bye(compound);
        let translations = self.translations();
        let is_known = translations.iter().any(|it| compound.get(4..8) == Some(&it.from));
        translations.iter().for_each(|it| it.apply_to_rtcp(compound));
        is_known
    }

    fn save(&self) {
        let saved = self.sources.iter().map(|it| SavedSource {
            payload_types: it.payload_types,
            position: Position { number: it.saved_number, ..it.last.0 },
            unix_nanos: (it.last.1 + wall_ahead() - self.ahead).as_nanos(),
            clock_rate: it.clock_rate,
        });
        self.saved.save(self.player, Known { from_port: self.from_port, sources: saved.collect() });
    }
}

fn ticks(time: TimeDelta, clock_rate: u64) -> u64 {
    time.as_micros().saturating_mul(clock_rate) / 1_000_000
}

/// In NTP's format, which has whole seconds in its upper half.
fn ntp_span(nanos: u64) -> u64 {
    ((u128::from(nanos) << 32) / 1_000_000_000) as u64
}

fn wall_ahead() -> TimeDelta {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Time::from_nanos(wall.as_nanos() as u64) - hawser::now()
}

impl From<SavedSource> for Source {
    fn from(SavedSource { payload_types, position, unix_nanos, clock_rate }: SavedSource) -> Self {
        let (translation, first_number, gap, since, recent, is_taken) = Default::default();
        let (last, saved_number) = ((position, Time::from_nanos(unix_nanos)), position.number);
        Self {
            payload_types,
            used_types: 0,
            translation,
            last,
            saved_number,
            first_number,
            gap,
            since,
            clock_rate,
            recent,
            is_taken,
        }
    }
}

impl Source {
    /// A desk that has lost its disk comes to the same SSRC, and to later timestamps.
    fn first(player: SocketAddr, payload_type: u8, at: Time) -> Self {
        let (hash, clock_rate) =
            (blake3::hash(format!("{player} {payload_type}").as_bytes()), CLOCK_RATES[0]);
        let position = Position {
            source: *hash.as_bytes().first_chunk().expect("a hash has 32 bytes"),
            number: 0,
            time: (at.as_nanos() / 1_000_000 * (clock_rate / 1_000)) as u32,
        };
        let (payload_types, unix_nanos) = (1 << payload_type, at.as_nanos());
        SavedSource { payload_types, position, unix_nanos, clock_rate }.into()
    }

    fn pass(&mut self, packet: &mut [u8], own: Position, sent_at: Time) -> bool {
        let (last, silence) = (self.last.0, sent_at - self.last.1);
        let is_new = !std::mem::replace(&mut self.is_taken, true) || self.is_break(own, sent_at);
        if is_new {
            let step = ticks(silence, self.clock_rate);
            let next = Position {
                number: last.number.wrapping_add(2),
                time: last.time.wrapping_add(step.clamp(1, LONGEST_STEP) as u32),
                ..last
            };
            (self.first_number, self.gap) = (next.number, Some(next.number.wrapping_sub(1)));
            (self.translation, self.since) =
                (Translation::between(own, next), (next.time, sent_at));
        }
        if let Some(out) = self.translation.apply_to_rtp(packet)
            && (1..MAX_DROPOUT).contains(&out.number.wrapping_sub(last.number).cast_signed())
        {
            self.last = (out, sent_at);
            self.gap.take_if(|it| out.number.wrapping_sub(*it).cast_signed() >= MAX_DROPOUT);
            if self.recent.len() == MAX_DROPOUT as usize {
                self.recent.pop_front();
            }
            self.recent.push_back((out.number, out.time));
            self.measure_clock(out.time, sent_at);
        }
        is_new
    }

    /// Whether the present translation would make the player's source jump at this packet.
    fn is_break(&self, own: Position, sent_at: Time) -> bool {
        let (last, silence) = (self.last.0, sent_at - self.last.1);
        if own.source != self.translation.from {
            return silence >= RESTART_AFTER;
        }
        let out = self.translation.apply(own);
        let numbers = out.number.wrapping_sub(last.number).cast_signed();
        // An unordered stream delivers a repaired packet after later ones.
        if sent_at < self.last.1 && numbers < 0 {
            return false;
        }
        // The clock's rate may not have been measured yet, so this goes by the fastest.
        let [back, ahead] =
            [TIME_STRAYS, silence + TIME_STRAYS].map(|it| ticks(it, CLOCK_RATES[0]).cast_signed());
        let time = i64::from(out.time.wrapping_sub(last.time).cast_signed());
        // A camera that restarts with fixed offsets repeats its numbers and timestamps too, but from its first.
        let may_be_restart = silence >= RESTART_AFTER
            && (time < -back || (time < 0 && out.number == self.first_number));
        if numbers <= 0 && !may_be_restart && self.fits_earlier(out) {
            return false;
        }
        let least = if silence >= RESTART_AFTER { 1 } else { 1 - MAX_MISORDER };
        !(least..MAX_DROPOUT).contains(&numbers) || !(-back..=ahead).contains(&time)
    }

    /// Whether a packet has the timestamp that belongs to its recent number. If it was lost, its neighbours tell that.
    fn fits_earlier(&self, Position { number, time, .. }: Position) -> bool {
        let index = self.recent.partition_point(|it| it.0.wrapping_sub(number).cast_signed() < 0);
        let Some(&(found, after)) = self.recent.get(index) else { return false };
        let before = index.checked_sub(usize::from(found != number)).map(|it| self.recent[it].1);
        before.is_some_and(|it| {
            time.wrapping_sub(it) <= after.wrapping_sub(it).cast_signed().max(0).cast_unsigned()
        })
    }

    fn measure_clock(&mut self, time: u32, sent_at: Time) {
        if sent_at - self.since.1 >= MEASURE_OVER {
            let (earlier, at) = std::mem::replace(&mut self.since, (time, sent_at));
            let seen =
                u64::from(time.wrapping_sub(earlier)) * 1_000_000 / (sent_at - at).as_micros();
            self.clock_rate =
                CLOCK_RATES.into_iter().min_by_key(|it| it.abs_diff(seen)).expect("there are some");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its player has had these sources, with the payload types from 96 on, up to this number and the timestamp -1.
    fn after(sources: &[&[u8; 4]], number: u16) -> Splice {
        let source = |(kind, &&source): (u8, _)| {
            let position = Position { source, number, time: u32::MAX };
            SavedSource { payload_types: 1 << kind, position, unix_nanos: 0, clock_rate: 90_000 }
                .into()
        };
        let (sources, (saved, ahead)) =
            ((96..).zip(sources).map(source).collect(), Default::default());
        Splice {
            sources,
            player: ([127, 0, 0, 1], 1).into(),
            from_port: 0,
            wants_keyframe: false,
            saved,
            ahead,
        }
    }

    fn pass(
        splice: &mut Splice,
        source: &[u8; 4],
        number: u16,
        time: u32,
        ms: u64,
    ) -> ([u8; 4], u16, u32) {
        let mut packet =
            [b"\x80\x60", &number.to_be_bytes()[..], &time.to_be_bytes(), source, b"picture"]
                .concat();
        splice.pass(&mut packet, Time::from_nanos(ms * 1_000_000));
        assert!(packet.starts_with(b"\x80\x60") && packet.ends_with(b"picture"));
        let Position { source, number, time } = packet::position(&packet).unwrap();
        (source, number, time)
    }

    #[test]
    fn another_crane_or_a_restarted_camera_goes_on_after_a_gap_of_one() {
        let splice = &mut after(&[b"AAAA"], 65_532);
        assert_eq!(pass(splice, b"AAAA", 65_534, 0, 0), (*b"AAAA", 65_534, 0));
        assert_eq!(pass(splice, b"AAAA", 65_535, 96_500, 2_000), (*b"AAAA", 65_535, 96_500));
        splice.begin_epoch();
        assert_eq!(pass(splice, b"BBBB", 70, u32::MAX, 2_010), (*b"AAAA", 1, 96_980));
        let other = b"\x80\x60\0\0\0\0\0\0CCCC";
        let is_foreign = |ms: u64| splice.is_foreign(other, Time::from_nanos(ms * 1_000_000));
        assert_eq!([2_020, 2_210].map(is_foreign), [true, false]);
        assert_eq!(
            pass(splice, b"BBBB", 73, 19, 2_030),
            (*b"AAAA", 4, 97_000),
            "a loss still shows"
        );
        assert_eq!(pass(splice, b"CCCC", 9, 9, 3_030), (*b"AAAA", 6, 145_000));
    }

    #[test]
    fn nothing_jumps_when_a_camera_restarts_with_the_same_source() {
        const TIME: u32 = 9_000_000;
        for (number, time, silence) in [
            (0, TIME + 90_000, 1_000),
            (0, TIME + 900, 10),
            (19_990, TIME, 1_000),
            (30_000, TIME + 900, 10),
            (20_001, 0, 10),
            (20_001, 2 * TIME, 1_000),
        ] {
            let splice = &mut after(&[b"AAAA"], 6);
            assert_eq!(pass(splice, b"BBBB", 20_000, TIME, 0), (*b"AAAA", 8, 0));
            let next = 90 * silence as u32;
            assert_eq!(pass(splice, b"BBBB", number, time, silence), (*b"AAAA", 10, next));
            splice.begin_epoch();
            assert_eq!(pass(splice, b"CCCC", 5, 5, silence + 1), (*b"AAAA", 12, next + 90));
        }
    }

    #[test]
    fn packets_and_pictures_that_are_out_of_order_keep_their_places() {
        let splice = &mut after(&[b"AAAA"], u16::MAX);
        for (number, time, ms) in
            [(1, 0, 0), (500, 9_000, 40), (499, 9_000, 41), (2, 0, 1), (501, 3_000, 80)]
        {
            assert_eq!(pass(splice, b"BBBB", number, time, ms), (*b"AAAA", number, time));
        }
    }

    #[test]
    fn a_cameras_second_source_does_not_take_the_place_of_its_video() {
        let splice = &mut after(&[b"AAAA", b"aaaa"], 6);
        for (video, fec, number) in [(b"AAAA", b"aaaa", 8), (b"BBBB", b"bbbb", 10)] {
            splice.begin_epoch();
            let mut first = [&b"\x80\x61\0\0\0\0\0\0"[..], fec].concat();
            splice.pass(&mut first, Time::default());
            let (source, spliced, _) = pass(splice, video, 7, 0, 0);
            assert_eq!((&first[8..], source, spliced), (&b"aaaa"[..], *b"AAAA", number));
        }
    }

    #[test]
    fn video_keeps_its_source_however_each_camera_shares_out_its_payload_types() {
        let cameras = [
            [(b"AAAA", 96), (b"AAAA", 122)],
            [(b"BBBB", 122), (b"BBBB", 96)],
            [(b"CCCC", 96), (b"cccc", 122)],
            [(b"dddd", 122), (b"DDDD", 96)],
        ];
        for (order, restarts) in (0..256).flat_map(|it| [(it, false), (it, true)]) {
            let (player, saved) = (([127, 0, 0, 1], 1).into(), SavedSources::default());
            let (mut splice, mut last) = (Splice::new(player, saved.clone()), None);
            for camera in [0, 2, 4, 6].map(|it| cameras[order >> it & 3]) {
                if restarts {
                    splice = Splice::new(player, saved.clone());
                }
                splice.begin_epoch();
                for (number, (source, kind)) in (0..).zip(camera.repeat(3)) {
                    let mut packet = [&[0x80, kind, 0, number, 0, 0, 0, 0][..], source].concat();
                    assert!(!splice.is_foreign(&packet, hawser::now()), "{order}");
                    splice.pass(&mut packet, hawser::now());
                    let out = packet::position(&packet).unwrap();
                    if kind == 96
                        && let Some(last) = last.replace(out)
                    {
                        assert_eq!(out.source, last.source, "{order}");
                        assert!((1..3_000).contains(&out.number.wrapping_sub(last.number)));
                    }
                }
                let sources = 1 + usize::from(camera[0].0 != camera[1].0);
                assert_eq!(splice.translations().len(), sources);
            }
        }
    }

    #[test]
    fn a_restart_at_any_packet_looks_like_a_loss_to_the_player() {
        let (player, saved) = (([127, 0, 0, 1], 1).into(), SavedSources::default());
        let (mut last, ms) = (None, hawser::now().as_nanos() / 1_000_000);
        for packets in (1..9_000).step_by(97) {
            let splice = &mut Splice::new(player, saved.clone());
            for number in 0..packets {
                let (source, number, _) = pass(splice, b"AAAA", number, 0, ms);
                if let Some((known, before)) = last.replace((source, number)) {
                    assert!(source == known && (1..3_000).contains(&number.wrapping_sub(before)));
                }
            }
        }
    }

    #[test]
    fn a_desk_that_has_lost_its_disk_and_its_memory_sends_no_number_that_is_behind() {
        let (player, ms) = (([127, 0, 0, 1], 1).into(), hawser::now().as_nanos() / 1_000_000);
        let last_of = |packets| {
            let splice = &mut Splice::new(player, SavedSources::default());
            (0..packets).fold(0, |_, number| pass(splice, b"AAAA", number, 0, ms).1)
        };
        let (before, after) = (last_of(1_000), last_of(1));
        hawser_testkit::known_bug("H27", "is behind", || {
            assert!(after.wrapping_sub(before).cast_signed() > 0, "{after} is behind {before}")
        });
    }

    #[test]
    fn a_packet_that_is_sent_again_keeps_its_number_whether_it_was_lost_or_not() {
        let splice = &mut after(&[b"AAAA"], u16::MAX);
        let numbers = (1..1_000).filter(|&it| it != 700).chain([850, 851, 700, 1_000]);
        for (number, ms) in numbers.zip(0..) {
            let time = 90 * u32::from(number - 1);
            assert_eq!(pass(splice, b"BBBB", number, time, ms), (*b"AAAA", number, time));
        }
    }

    #[test]
    fn after_a_silence_a_packet_that_is_sent_again_is_told_from_a_restart_with_fixed_offsets() {
        let splice = &mut after(&[b"AAAA"], u16::MAX);
        let mut send = |number: u16, ms| {
            pass(splice, b"BBBB", number, u32::from(number - 1) / 20 * 45_000, ms).1
        };
        (1..=40).for_each(|number| _ = send(number, u64::from(number - 1) / 20 * 500));
        assert_eq!([25, 40, 7, 21].map(|number| send(number, 750)), [25, 40, 7, 21]);
        assert_eq!([send(41, 1_000), send(1, 1_300), send(2, 1_300)], [41, 43, 44]);
    }

    #[test]
    fn no_packet_that_is_late_or_sent_again_fills_the_gap_at_a_change() {
        let splice = &mut after(&[b"AAAA"], 6);
        let is_left_out = |splice: &Splice, number: u16| {
            let packet = [b"\x80\x60", &number.to_be_bytes()[..], b"\0\0\0\0BBBB"].concat();
            splice.is_foreign(&packet, Time::default())
        };
        for (count, number) in (500..=u16::MAX).chain(0..600).enumerate() {
            assert!(!is_left_out(splice, number));
            assert_eq!(pass(splice, b"BBBB", number, 0, 0).1, number.wrapping_sub(492));
            assert_eq!(is_left_out(splice, 499), count < 2_999);
        }
    }

    #[test]
    fn no_outage_makes_the_numbers_go_back() {
        for missed in (1..200_000_u32).step_by(499) {
            let (splice, ms) = (&mut after(&[b"AAAA"], 6), u64::from(missed / 2));
            pass(splice, b"BBBB", 0, 0, 0);
            let (_, number, _) = pass(splice, b"BBBB", missed as u16, 90 * ms as u32, ms);
            assert!((9..3_008).contains(&number), "{missed}");
            splice.begin_epoch();
            assert_eq!(pass(splice, b"CCCC", 5, 5, ms + 1).1, number + 2);
        }
    }

    #[test]
    fn the_reports_of_all_cameras_have_the_desks_clock_and_each_camera_gets_its_own_back() {
        let splice = &mut after(&[b"AAAA"], 6);
        let mut report = |source: &[u8; 4], camera_s: u64, desk_s: u64, is_first: bool| {
            if is_first {
                splice.begin_epoch();
                pass(splice, source, 0, 0, desk_s * 1_000);
            }
            let clock = (camera_s << 32).to_be_bytes();
            let mut packet = [&b"\x80\xc8\0\x06"[..], source, &clock, b"timecounters"].concat();
            splice.follow_clock(&packet, Time::from_nanos(desk_s * 1_000_000_000));
            assert!(splice.pass_rtcp(&mut packet));
            let mut answer =
                [&b"\x81\xc9\0\x07PLAYAAAAlost"[..], &[0; 8], &packet[10..14], b"wait"].concat();
            splice.translations()[0].reverse().apply_to_rtcp(&mut answer);
            assert_eq!(answer[24..28], clock[2..6]);
            (packet::reported_clock(&packet).unwrap() - NTP_AT_UNIX_EPOCH) >> 32
        };
        assert_eq!(report(b"BBBB", 5_000, 100, true), 100);
        assert_eq!(report(b"BBBB", 5_005, 106, false), 105, "its own pace holds within a second");
        assert_eq!(report(b"CCCC", 4_977, 107, true), 107);
        assert_eq!(report(b"CCCC", 9_000, 112, false), 112, "its clock has been set");
    }

    #[test]
    fn rtcp_names_the_source_that_its_reader_knows() {
        let at = |source: &[u8; 4], number, time| Position { source: *source, number, time };
        let translation = Translation::between(at(b"BBBB", 1, 1), at(b"AAAA", 3, 4));
        let cameras = |source: &[u8], time| {
            [b"\x80\xc8\0\x06", source, b"wallwall\0\0\0", &[time], b"counters"].concat()
        };
        let players = |source: &[u8], number| {
            let report =
                [b"\x81\xc9\0\x07PLAY", source, b"lost\0\0\0", &[number], &[0; 12]].concat();
            let nack = [b"\x81\xcd\0\x03PLAY", source, &[0, number, 0, 0]].concat();
            [&report, &nack, &b"\x84\xce\0\x04PLAY\0\0\0\0"[..], source, &[0; 4]].concat()
        };
        for (translation, mut packet, expected) in [
            (translation, cameras(b"BBBB", 1), cameras(b"AAAA", 4)),
            (translation.reverse(), players(b"AAAA", 3), players(b"BBBB", 1)),
        ] {
            for _ in 0..10_000 {
                let mut damaged = packet[..fastrand::usize(1..=packet.len())].to_vec();
                let index = fastrand::usize(..damaged.len());
                damaged[index] = fastrand::u8(..);
                translation.apply_to_rtcp(&mut damaged);
            }
            translation.apply_to_rtcp(&mut packet);
            assert_eq!(packet, expected);
        }
    }

    #[test]
    fn video_keeps_its_source_whether_or_not_each_camera_gives_another_type_the_same_ssrc() {
        for orders in 0..16 {
            let splice = &mut after(&[], 0);
            let mut video = None;
            for (turn, second) in [b"AAAA", b"BBBB", b"AAAA", b"BBBB"].into_iter().enumerate() {
                splice.begin_epoch();
                let both = [(96, b"AAAA"), (122, second)].into_iter().cycle();
                for (number, (kind, source)) in (0..6).zip(both.skip(orders >> turn & 1)) {
                    let mut packet = [&[0x80, kind, 0, number, 0, 0, 0, 0][..], source].concat();
                    assert!(!splice.is_foreign(&packet, Time::default()));
                    splice.pass(&mut packet, Time::default());
                    let out = packet::position(&packet).unwrap().source;
                    if kind == 96 || number > 0 {
                        assert_eq!(out == *video.get_or_insert(out), source == b"AAAA");
                    }
                }
            }
        }
    }
}
