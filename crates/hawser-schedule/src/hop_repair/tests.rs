use hawser_wire::format::hop_receipt::KnownSymbols;

use super::*;

fn at(micros: u64) -> Time {
    Time::default() + TimeDelta::from_micros(1_000_000 + micros)
}

/// A hop with a round trip of 6 ms. Packets and symbols have the same numbers, and 30 ms to spare.
struct Hop(HopRepairs);

impl Hop {
    fn new() -> Self {
        let mut hop = Self(HopRepairs { credit: MAX_CREDIT, ..HopRepairs::default() });
        hop.send(0, 0, 1_200);
        hop.hear(6_000, 0, 1);
        hop
    }

    fn send(&mut self, micros: u64, number: u32, size: usize) {
        let (zero, sent_at) = (TimeDelta::ZERO, at(micros));
        let window = EncodingWindow::new(TimeDelta::from_millis(30), zero, zero);
        self.0.note_packet(number as u16, sent_at, true);
        let source = Source { stream: 0, number, size, sent_at, window, is_patient: true };
        self.0.note_source(source, TimeDelta::from_micros(250));
    }

    /// A receipt says that `newest` came last, and that all symbols before `first` are known.
    fn hear(&mut self, micros: u64, newest: u32, first: u32) {
        let mut known = KnownSymbols::new(0, first);
        known.insert(newest);
        let (packet_number, streams) = (newest as u16, [known].into_iter().collect());
        self.0.handle_receipt(
            at(micros),
            HopReceipt { packet_number, streams, ..Default::default() },
        );
    }

    /// Each repair until this time: its microsecond, and its symbol.
    fn repairs(&mut self, from: u64, until: u64) -> Vec<(u64, u32)> {
        let mut repairs = Vec::new();
        while let Some(due) = self.0.next_due().filter(|&due| due <= at(until)) {
            let now = due.max(at(from));
            repairs.extend(self.0.pop(now, now).map(|it| ((now - at(0)).as_micros(), it.1)));
        }
        repairs
    }
}

#[test]
fn a_lost_symbol_is_repaired_at_once_and_again_at_its_last_chance() {
    let mut hop = Hop::new();
    (1..=2).for_each(|number| hop.send(10_000 + 250 * u64::from(number), number, 1_200));
    hop.hear(16_500, 2, 1);
    assert_eq!(hop.repairs(16_500, 100_000), [(16_500, 1), (38_250, 1)]);
}

#[test]
fn a_symbol_that_a_receipt_names_is_not_repaired_and_an_overdue_one_only_once() {
    let mut hop = Hop::new();
    (1..=2).for_each(|number| hop.send(10_000 + 250 * u64::from(number), number, 1_200));
    hop.hear(16_250, 1, 2);
    assert_eq!(hop.repairs(16_250, 100_000), [(38_500, 2)]);
}

#[test]
fn a_source_that_leaves_late_is_repaired_after_one_round_trip_unless_it_waits_and_expires() {
    let repairs = |is_patient| {
        let (mut hop, zero, sent_at) = (Hop::new(), TimeDelta::ZERO, at(10_000));
        let window = EncodingWindow::new(TimeDelta::from_millis(30), zero, zero);
        hop.0.note_packet(1, at(32_000), true);
        let source = Source { stream: 0, number: 1, size: 1_200, sent_at, window, is_patient };
        hop.0.note_source(source, TimeDelta::from_micros(250));
        hop.repairs(32_000, 100_000)
    };
    assert_eq!([false, true].map(repairs), [vec![(38_300, 1)], vec![]]);
}

#[test]
fn behind_a_queue_only_a_proven_loss_is_repaired() {
    let mut hop = Hop::new();
    hop.send(10_000, 1, 1_200);
    hop.hear(35_000, 1, 2);
    (2..=4).for_each(|number| hop.send(40_000 + 250 * u64::from(number), number, 1_200));
    hop.hear(60_000, 3, 2);
    assert_eq!(hop.repairs(60_000, 100_000), [(60_000, 2)]);
}

#[test]
fn a_slow_stream_is_probed_from_its_timeout_to_its_deadline() {
    let mut hop = Hop::new();
    for number in 1..100 {
        let micros = 10_000 * u64::from(number);
        hop.send(micros, number, 150);
        hop.hear(micros + 6_000, number, number + 1);
    }
    hop.send(1_000_000, 100, 150);
    let times = Vec::from_iter(hop.repairs(1_000_000, 2_000_000).into_iter().map(|it| it.0));
    assert_eq!((times[0], times[1], times[times.len() - 1]), (1_009_300, 1_010_000, 1_030_800));
}

#[test]
fn receipts_that_ask_for_everything_get_half_as_many_repairs_as_there_are_sources() {
    let (mut hop, mut repairs) = (Hop::new(), 0);
    for number in 1..=4_000 {
        let micros = 10_000 + 500 * u64::from(number);
        hop.send(micros, number, 1_200);
        let streams = [KnownSymbols::new(0, 0)].into_iter().collect();
        let receipt = HopReceipt { packet_number: number as u16, streams, ..Default::default() };
        hop.0.handle_receipt(at(micros), receipt);
        repairs += hop.repairs(micros, micros).len();
    }
    assert!((1_000..=2_128).contains(&repairs), "{repairs}");
}

#[test]
fn a_silent_hop_has_no_timeout_and_then_no_repairs() {
    let mut hop = Hop::new();
    hop.send(10_000, 1, 1_200);
    let state = |micros| (hop.0.timeout(at(micros)).is_some(), hop.0.serves(at(micros), 0));
    assert_eq!(
        [100_000, 150_000, 250_000].map(state),
        [(true, true), (false, true), (false, false)]
    );
}

#[test]
fn the_last_repairs_of_a_large_frame_all_leave_in_time() {
    let (mut hop, packet_time) = (Hop::new(), TimeDelta::from_micros(250));
    for number in 1..=40 {
        hop.send(10_000, number, 1_200);
        hop.0.bring_forward(packet_time);
    }
    let slots = (20_000..50_000).step_by(250).map(at);
    let repaired = slots.filter_map(|now| Some(hop.0.pop(now, now)?.1));
    assert_eq!(Vec::from_iter(repaired), Vec::from_iter(1..=40));
}
