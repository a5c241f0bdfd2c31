use super::*;

const HORIZON: TimeDelta = TimeDelta::from_millis(30);

fn ms(millis: u64) -> Time {
    Time::default() + TimeDelta::from_millis(1_000 + millis)
}

fn source(number: u64) -> Vec<u8> {
    [&(number as u32).to_be_bytes()[..], &[1; 100]].concat()
}

/// One stream, which earns a dense combination for every fourth packet.
#[derive(Default)]
struct Stream {
    recoding: Recoding,
    staging: Staging,
    awaits_receipt: bool,
}

impl Stream {
    /// Returns how many entries it then holds.
    fn pass(&mut self, now: Time, kind: Kind, content: &[u8]) -> usize {
        let plan = Plan {
            mode: Recode::Fitted,
            dense: 0.25,
            sparse: 0.0,
            window: EncodingWindow::with_last_chance(HORIZON, TimeDelta::ZERO),
            awaits_receipt: self.awaits_receipt,
            may_batch: false,
            room: 1_300,
        };
        let (session, tag) = (SessionTag::default(), &[0; 8]);
        let packet = DataPacket { session, stream: 0, packet_number: 0, content, tag };
        self.recoding.buffer(now, kind, &packet, &plan, &mut self.staging).unwrap();
        self.recoding.buffers[0].recoder.len()
    }

    /// Passes a frame of four sources. Returns how many it then holds.
    fn frame(&mut self, now: Time, index: u64) -> usize {
        let numbers = 4 * index..4 * (index + 1);
        numbers.map(|it| self.pass(now, Kind::Source, &source(FIRST_NUMBER + it))).last().unwrap()
    }

    /// The symbols of the dense combinations that leave now.
    fn poll(&mut self, now: Time) -> Vec<Range<u64>> {
        self.recoding.mix(now, &mut self.staging);
        let (buffer, mut spans) = (&mut self.recoding.buffers[0], Vec::new());
        while buffer.is_due(now) {
            let mut bytes = Vec::new();
            buffer.credit -= 1.0;
            assert!(buffer.write_dense(7, 1_300, &mut bytes));
            let span = Equation::parse(&bytes, FIRST_NUMBER).unwrap().span();
            let first = span.start.wrapping_sub(FIRST_NUMBER);
            spans.push(first..first + (span.end - span.start));
        }
        spans
    }
}

#[test]
fn each_dense_combination_covers_its_window_and_a_steady_stream_is_not_stored() {
    let mut stream = Stream::default();
    for (start, first_index) in [(0, 0), (1_000, 40)] {
        for frame in 0..40 {
            let (now, index) = (ms(start + 4 * frame), first_index + frame);
            let held = stream.frame(now, index);
            let expected = 4 * (first_index + frame.saturating_sub(7))..4 * (index + 1);
            assert_eq!(stream.poll(now), [expected]);
            assert!(frame < 25 || held == 0, "{held} are held at frame {frame}");
        }
        assert_eq!(stream.poll(ms(start + 500)), []);
        assert!(!stream.recoding.is_active());
    }
}

#[test]
fn the_combinations_cover_their_window_again_soon_after_the_rate_has_risen() {
    let (mut stream, mut now) = (Stream::default(), 0);
    for index in 0..120 {
        now += if index < 40 { 6 } else { 2 };
        stream.frame(ms(now), index);
        let [span] = &stream.poll(ms(now))[..] else { panic!("one is due at frame {index}") };
        assert!(index < 70 || (48..=64).contains(&span.clone().count()), "{span:?}");
    }
}

#[test]
fn a_late_batch_costs_only_its_own_combination() {
    let mut stream = Stream::default();
    for index in 0..60 {
        stream.frame(ms(4 * index), index);
        if index == 30 {
            stream.recoding.cancel(&mut stream.staging);
        }
        assert_eq!(stream.poll(ms(4 * index)).len(), usize::from(index != 30));
    }
}

#[test]
fn a_relay_that_is_late_stores_nothing_and_its_sums_are_soon_whole() {
    let mut stream = Stream::default();
    for index in 0..40 {
        let held = stream.frame(ms(4 * index), index);
        if index < 20 {
            stream.recoding.cancel(&mut stream.staging);
        }
        let spans = stream.poll(ms(4 * index));
        assert!(index < 8 || held == 0, "{held} are held at frame {index}");
        assert!(
            spans.iter().all(|it| it.clone().count() >= 24) && (index < 28 || spans.len() == 1)
        );
    }
}

#[test]
fn a_relay_that_has_left_out_more_than_a_window_does_not_store_the_next() {
    let mut stream = Stream::default();
    for index in 0..60 {
        if (20..40).contains(&index) {
            stream.recoding.leave_out(ms(4 * index));
            stream.recoding.cancel(&mut stream.staging);
        } else {
            let held = stream.frame(ms(4 * index), index);
            assert!(index < 20 || held == 0, "{held} are held at frame {index}");
        }
        let spans = stream.poll(ms(4 * index));
        assert!(index < 48 || matches!(&spans[..], [span] if span.clone().count() >= 24));
    }
}

/// Such a repair would stay after its other sources, and so bring symbols that are too old into each combination.
#[test]
fn a_repair_that_has_only_overtaken_a_source_is_not_kept() {
    let (mut encoder, mut repair) = (hawser_codec::Encoder::new(FIRST_NUMBER, 100), Vec::new());
    let [first, second] = [(); 2].map(|()| source(encoder.push(100, |symbol| symbol.fill(1))));
    encoder.write_repair(7, &[encoder.window()], &mut repair);
    for awaits_receipt in [true, false] {
        let mut stream = Stream { awaits_receipt, ..Stream::default() };
        let held = [(Kind::Source, &first), (Kind::Repair, &repair), (Kind::Source, &second)]
            .map(|(kind, content)| stream.pass(ms(0), kind, content));
        assert_eq!(held, [1, 2, 2]);
    }
}

/// The stream has 2,000 symbols a second. Its buffer sees none of them while the next hop is clean.
#[test]
fn a_stream_is_recoded_again_after_two_weeks_with_no_loss() {
    let mut stream = Stream::default();
    for seconds in [0, 86_400, 15 * 86_400, 20 * 86_400] {
        stream.frame(ms(1_000 * seconds), 500 * seconds);
        let spans = stream.poll(ms(1_000 * seconds));
        assert_eq!(Vec::from_iter(spans.into_iter().map(Iterator::count)), [4]);
    }
}
