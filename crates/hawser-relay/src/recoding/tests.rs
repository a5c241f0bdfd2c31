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

    /// Passes a frame of four sources.
    fn frame(&mut self, now: Time, index: u64) {
        for number in 4 * index..4 * (index + 1) {
            assert_eq!(self.pass(now, Kind::Source, &source(FIRST_NUMBER + number)), 0);
        }
    }

    /// The symbols of the dense combinations that leave now.
    fn poll(&mut self, now: Time) -> Vec<Range<u64>> {
        self.recoding.mix(now, &mut self.staging);
        let (buffer, mut spans) = (&mut self.recoding.buffers[0], Vec::new());
        while buffer.is_due(now) {
            let mut bytes = Vec::new();
            assert!(buffer.recoder.write_sum(&mut buffer.sums, 1_300, &mut bytes));
            let span = Equation::parse(&bytes, FIRST_NUMBER).unwrap().span();
            let first = span.start.wrapping_sub(FIRST_NUMBER);
            spans.push(first..first + (span.end - span.start));
        }
        spans
    }
}

#[test]
fn a_dense_combination_leaves_with_the_last_frame_of_its_window_or_at_its_last_chance() {
    let mut stream = Stream::default();
    for index in 0..20 {
        stream.frame(ms(4 * index), index);
        let expected = index.checked_sub(7).map(|first| 4 * first..4 * (index + 1));
        assert_eq!(stream.poll(ms(4 * index)), Vec::from_iter(expected));
    }
    for first in 13..20 {
        let due = stream.recoding.next_due().unwrap();
        assert_eq!(due, ms(4 * first) + HORIZON);
        assert_eq!(stream.poll(due), std::slice::from_ref(&(4 * first..80)));
    }
    assert!(!stream.recoding.is_active());
}

#[test]
fn a_late_batch_costs_only_its_own_work_and_a_pause_all_that_is_too_old() {
    let mut stream = Stream::default();
    for index in 0..8 {
        stream.frame(ms(4 * index), index);
        if index == 3 {
            stream.recoding.cancel(ms(4 * index), &mut stream.staging);
        }
        assert_eq!(stream.poll(ms(4 * index)).len(), usize::from(index == 7));
    }
    assert_eq!(stream.poll(ms(500)), []);
    assert!(!stream.recoding.is_active());
}

/// Such a repair would stay after its other sources, and so bring symbols that are too old into each combination.
#[test]
fn a_repair_that_has_only_overtaken_a_source_is_not_kept() {
    let (mut encoder, mut repair) = (hawser_codec::Encoder::new(FIRST_NUMBER, 100), Vec::new());
    let [first, second] = [(); 2].map(|()| source(encoder.push(100, |symbol| symbol.fill(1))));
    encoder.write_repair(7, &[encoder.window()], &mut repair);
    for (awaits_receipt, expected) in [(true, [1, 2, 2]), (false, [0, 1, 0])] {
        let mut stream = Stream { awaits_receipt, ..Stream::default() };
        let held = [(Kind::Source, &first), (Kind::Repair, &repair), (Kind::Source, &second)]
            .map(|(kind, content)| stream.pass(ms(0), kind, content));
        assert_eq!(held, expected);
    }
}

/// The stream has 2,000 symbols a second. Its buffer sees none of them while the next hop is clean.
#[test]
fn a_stream_is_recoded_again_after_two_weeks_with_no_loss() {
    let mut stream = Stream::default();
    for seconds in [0, 86_400, 15 * 86_400, 20 * 86_400] {
        stream.frame(ms(1_000 * seconds), 500 * seconds);
        let spans = stream.poll(ms(1_000 * seconds) + HORIZON);
        assert_eq!(Vec::from_iter(spans.into_iter().map(Iterator::count)), [4]);
    }
}
