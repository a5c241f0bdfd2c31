//! Memory follows what is held, and a stream that has warmed up allocates nothing.

use allocation_counter::measure;
use fastrand::Rng;
use hawser_codec::{Decoder, Encoder, Equation, Origins, Recoder};

const HELD: u64 = 250;
const LEN: usize = 1250;

/// A sender, a relay and a receiver, with bursts of loss before the relay and after it.
struct Stream {
    encoder: Encoder,
    recoder: Recoder,
    decoder: Decoder,
    packet: Vec<u8>,
    rng: Rng,
    solved: u64,
}

impl Stream {
    fn new() -> Self {
        Self {
            encoder: Encoder::new(0, 9000),
            recoder: Recoder::new(HELD as usize),
            decoder: Decoder::new(0, 9000),
            packet: Vec::new(),
            rng: Rng::with_seed(1),
            solved: 0,
        }
    }

    fn send_one(&mut self) {
        let Self { encoder, recoder, decoder, packet, rng, solved } = self;
        let len = if rng.u8(..4) == 0 { 96 } else { LEN };
        let number = encoder.push(len, |symbol| rng.fill(symbol));
        encoder.retire_before(number.saturating_sub(HELD));
        decoder.forget_before(number.saturating_sub(HELD));
        recoder.retire_stamped_before(number.saturating_sub(100));
        if number % 200 >= 5 {
            recoder.hold_source(number, encoder.symbol(number), number);
        }
        if number % 200 >= 20 {
            decoder.add_source(number, encoder.symbol(number));
        }
        packet.clear();
        if number % 4 == 0 {
            let newest = number.saturating_sub(100)..number + 1;
            encoder.write_repair(rng.u16(..), &[newest], packet);
            recoder.hold_equation(&Equation::parse(packet, number).unwrap(), number);
        } else if number % 4 == 2 {
            assert!(recoder.write_recoded(rng.u16(..), 1500, packet));
        } else {
            return;
        }
        decoder.add_equation(&Equation::parse(packet, number).unwrap(), Origins(1));
        let check = |number, padded: &[u8]| {
            *solved += 1;
            padded.starts_with(encoder.symbol(number)).then(|| encoder.symbol(number).len())
        };
        decoder.solve(check).unwrap();
    }
}

#[test]
fn a_warm_stream_is_small_and_allocates_nothing() {
    let mut stream = None;
    let idle = measure(|| stream = Some(Stream::new()));
    assert!(idle.bytes_current < 4096, "{idle:?}");

    let mut stream = stream.unwrap();
    let warming = measure(|| (0..100_000).for_each(|_| stream.send_one()));
    let steady = measure(|| (0..20_000).for_each(|_| stream.send_one()));
    println!("{warming:?}");
    assert!(warming.bytes_max < 1 << 20, "all three together: {warming:?}");
    assert_eq!(steady.count_total, 0);
    assert_eq!(stream.solved, 12_000);
}
