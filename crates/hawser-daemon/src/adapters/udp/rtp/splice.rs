//! Joins the cameras that a desk gets, one after another, into one RTP source (RFC 6828).
//!
//! A player that meets other numbers and timestamps keeps showing the old crane's last picture.

use hawser_proto::{Time, TimeDelta};

use super::packet::{self, Position, Translation};

/// A source that is new within an epoch is the same camera after a restart, if the last has been silent for this long.
const RESTART_AFTER: TimeDelta = TimeDelta::from_millis(200);
/// Only the player's SDP has the clock's rate. So it is the nearest of these to what a camera has shown in at least this time.
const CLOCK_RATES: [u64; 5] = [90_000, 48_000, 44_100, 16_000, 8_000];
const MEASURE_OVER: TimeDelta = TimeDelta::from_secs(2);
/// A longer step could be taken for one backwards.
const LONGEST_STEP: u64 = 1 << 30;

/// A camera may send several sources to one port, such as video and FEC. Each follows the last camera's of its payload
/// type, so there are at most 128.
#[derive(Default)]
pub struct Splice(Vec<Source>);

/// One source that the player knows.
struct Source {
    /// One bit for each that it has had.
    payload_types: u128,
    /// From the present camera to the player.
    translation: Translation,
    /// The newest packet as the player got it, and when it was sent.
    last: Option<(Position, Time)>,
    /// The timestamp from which the clock's rate is measured.
    since: (u32, Time),
    clock_rate: u64,
    /// It has had a packet in this epoch.
    is_taken: bool,
}

impl Splice {
    pub fn begin_epoch(&mut self) {
        self.0.iter_mut().for_each(|it| it.is_taken = false);
    }

    pub fn translations(&self) -> Vec<Translation> {
        self.0.iter().filter(|it| it.is_taken).map(|it| it.translation).collect()
    }

    /// Rewrites an RTP packet's header. Returns whether it has begun another translation.
    pub fn pass(&mut self, packet: &mut [u8], sent_at: Time) -> bool {
        let Some(own) = packet::position(packet) else { return false };
        let (sources, kind) = (&mut self.0, 1 << (packet[1] & 0x7f));
        let known = sources.iter().position(|it| it.is_taken && it.translation.from == own.source);
        let index = known.or_else(|| sources.iter().position(|it| it.payload_types & kind != 0));
        let index = index.unwrap_or_else(|| {
            sources.push(Source::new());
            sources.len() - 1
        });
        sources[index].payload_types |= kind;
        sources[index].pass(packet, own, sent_at)
    }
}

impl Source {
    fn new() -> Self {
        let (payload_types, translation, last, since, is_taken) = Default::default();
        Self { payload_types, translation, last, since, clock_rate: CLOCK_RATES[0], is_taken }
    }

    fn pass(&mut self, packet: &mut [u8], own: Position, sent_at: Time) -> bool {
        let has_restarted = own.source != self.translation.from
            && self.last.is_some_and(|(_, at)| sent_at - at >= RESTART_AFTER);
        let is_new = !std::mem::replace(&mut self.is_taken, true) || has_restarted;
        if is_new {
            let next = self.last.map_or(own, |(last, at)| {
                let step = ((sent_at - at).as_micros().saturating_mul(self.clock_rate) / 1_000_000)
                    .clamp(1, LONGEST_STEP);
                Position {
                    number: last.number.wrapping_add(1),
                    time: last.time.wrapping_add(step as u32),
                    ..last
                }
            });
            (self.translation, self.since) =
                (Translation::between(own, next), (next.time, sent_at));
        }
        if let Some(out) = self.translation.apply_to_rtp(packet)
            && self.last.is_none_or(|(last, at)| {
                out.number.wrapping_sub(last.number).cast_signed() > 0
                    || sent_at - at >= RESTART_AFTER
            })
        {
            self.last = Some((out, sent_at));
            self.measure_clock(out.time, sent_at);
        }
        is_new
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
    fn another_crane_or_a_restarted_camera_goes_on_where_the_last_stopped() {
        let splice = &mut Splice::default();
        assert_eq!(pass(splice, b"AAAA", 65_534, 0, 0), (*b"AAAA", 65_534, 0));
        assert_eq!(pass(splice, b"AAAA", 65_535, 96_500, 2_000), (*b"AAAA", 65_535, 96_500));
        splice.begin_epoch();
        assert_eq!(pass(splice, b"BBBB", 70, u32::MAX, 2_010), (*b"AAAA", 0, 96_980));
        assert_eq!(pass(splice, b"RTX!", 5, 5, 2_020), (*b"RTX!", 5, 5));
        assert_eq!(
            pass(splice, b"BBBB", 73, 19, 2_030),
            (*b"AAAA", 3, 97_000),
            "a loss still shows"
        );
        assert_eq!(pass(splice, b"CCCC", 9, 9, 3_030), (*b"AAAA", 4, 145_000));
    }

    #[test]
    fn a_cameras_second_source_does_not_take_the_place_of_its_video() {
        let splice = &mut Splice::default();
        for (video, fec, number) in [(b"AAAA", b"aaaa", 7), (b"BBBB", b"bbbb", 8)] {
            splice.begin_epoch();
            let mut first = [&b"\x80\x61\0\0\0\0\0\0"[..], fec].concat();
            splice.pass(&mut first, Time::default());
            let (source, spliced, _) = pass(splice, video, 7, 0, 0);
            assert_eq!((&first[8..], source, spliced), (&b"aaaa"[..], *b"AAAA", number));
        }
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
}
