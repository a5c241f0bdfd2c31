//! A short, lossy hop repairs by its receipts. No other hop pays for them, and nothing depends on them.

use hawser_proto::{Policy, Recode};
use hawser_sim::adversary::record::records;
use hawser_sim::scenario::{Action, Fault, Hop, HopKeys, ThreadKeys};

use crate::rig::*;

/// A receipt that names no stream has this many bytes.
const BARE_RECEIPT: usize = 6;

/// What passed on one path in one second.
struct Second {
    datagrams: Vec<Datagram>,
    relay: std::net::SocketAddr,
}

impl Second {
    fn on(rig: &mut Rig, path: usize) -> Self {
        rig.overhear(1);
        let (mut datagrams, relay) = (rig.overhear(SECOND), rig.relays[path].address);
        datagrams.retain(|it| it.from == relay || it.to == relay);
        Self { datagrams, relay }
    }

    /// The lengths of the records of these kinds that the relay has sent, or that it has been sent.
    fn records(&self, is_relays: bool, kinds: &[u8]) -> Vec<usize> {
        let datagrams = self.datagrams.iter().filter(|it| (it.from == self.relay) == is_relays);
        let records = datagrams.flat_map(|it| records(&it.bytes));
        records.filter(|it| kinds.contains(&it.kind)).map(|it| it.body.len()).collect()
    }

    fn receipts(&self) -> Vec<usize> {
        [true, false].map(|is_relays| self.records(is_relays, &[kind::HOP_RECEIPT])).concat()
    }

    /// The sender's sources and repairs, for each message.
    fn senders_ratio(&self) -> f64 {
        self.records(false, kind::DATA).len() as f64 / 2_000.0
    }

    /// The same after the relay.
    fn air_ratio(&self) -> f64 {
        self.records(true, kind::DATA).len() as f64 / 2_000.0
    }
}

fn with_the_fibre_cut(setup: Setup) -> Rig {
    let mut rig = setup.open();
    rig.run(2 * SECOND);
    rig.cut_at_cranes(FIBRE, true);
    rig.run(2 * SECOND);
    rig
}

#[test]
fn receipts_replace_the_blind_repairs_on_a_short_lossy_hop_in_either_direction() {
    for hop in Hop::BOTH {
        let second = Second::on(&mut with_the_fibre_cut(Setup::edge(1, hop)), FIVE_G);
        let (ratio, receipts) = (second.senders_ratio().max(second.air_ratio()), second.receipts());
        assert!(ratio < 1.3, "{ratio} with the losses on the {hop:?} hop");
        assert!((150..=500).contains(&receipts.len()), "{} receipts", receipts.len());
    }
}

#[test]
fn a_clean_hop_has_no_receipts_and_a_long_one_only_those_that_measure_it() {
    let receipts = |setup| Second::on(&mut with_the_fibre_cut(setup), FIVE_G).receipts();
    assert_eq!(receipts(Setup::edge(1, Hop::Far).losing(0.0)), [0_usize; 0]);
    let long = receipts(Setup::kestrel(1));
    assert!(
        (1..=15).contains(&long.len()) && long.iter().all(|&it| it == BARE_RECEIPT),
        "{long:?}"
    );
}

#[test]
fn the_key_turns_them_off_and_so_do_the_yardstick_a_budget_and_a_relay_that_only_forwards() {
    let changes: [fn(&mut Setup); 4] = [
        |it| it.scenario.transport.hop_receipts = Some(false),
        |it| it.scenario.transport.policy = Some(Policy::Copies),
        |it| it.scenario.transport.budget = Some(2.6),
        |it| it.recode = Recode::Off,
    ];
    for (index, change) in changes.into_iter().enumerate() {
        for hop in Hop::BOTH {
            let mut setup = Setup::edge(1, hop);
            change(&mut setup);
            let second = Second::on(&mut with_the_fibre_cut(setup), FIVE_G);
            assert_eq!(second.receipts(), [0_usize; 0], "change {index}, {hop:?} hop");
        }
    }
}

#[test]
fn the_sender_repairs_blindly_while_no_receipt_gets_through() {
    let mut rig = with_the_fibre_cut(Setup::edge(2, Hop::Far));
    let mut ratio_after = |is_cut| {
        rig.set_cut(CRANE, FIVE_G, [is_cut, false]);
        rig.run(SECOND / 2);
        Second::on(&mut rig, FIVE_G).air_ratio()
    };
    let ratios = [false, true, false].map(&mut ratio_after);
    assert!(ratios[0] < 1.3 && ratios[1] > 1.35 && ratios[2] < 1.3, "{ratios:?}");
}

/// With all paths up, the microwave carries repairs. After the cut it carries a copy.
#[test]
fn a_relay_skips_the_repairs_and_sources_that_the_crane_has_and_the_loss_is_still_measured() {
    let mut rig = Setup::edge(3, Hop::Far).open();
    for is_cut in [false, true] {
        rig.cut_at_cranes(FIBRE, is_cut);
        rig.run(8 * SECOND);
        let second = Second::on(&mut rig, MICROWAVE);
        let sent = second.records(false, &[if is_cut { kind::SOURCE } else { kind::REPAIR }]);
        assert!(sent.len() > 1_000 && second.air_ratio() < 0.25, "{}", second.air_ratio());
        let loss = rig.connection(CONSOLE).stats().paths[MICROWAVE].send.loss;
        assert!((0.02..0.09).contains(&loss), "{loss}");
    }
}

#[test]
fn a_radios_rate_is_known_before_a_cut_although_its_relay_skips() {
    let mut setup = Setup::edge(4, Hop::Far);
    let set = HopKeys { rate_mbit: Some(12.0), ..HopKeys::default() };
    let action = Action::Degrade { path: "5g".into(), hop: Hop::Far, set };
    setup.scenario.faults.push(Fault { action, at_s: 6.0, for_s: None, every_s: None });
    let mut rig = setup.open();
    rig.run(13 * SECOND);
    for _ in 0..20 {
        rig.run(SECOND / 2);
        let rate = rig.connection(CONSOLE).stats().paths[FIVE_G].send.rate.0;
        assert!(rate < 20_000_000, "{rate}");
    }
}

#[test]
fn a_slow_stream_has_probes_in_place_of_filler() {
    let mut setup = Setup::edge(5, Hop::Far).streams(1, 100);
    setup.traffic.lengths = 64..=64;
    let mut rig = with_the_fibre_cut(setup);
    rig.run(5 * SECOND);
    let seconds = [(); 5].map(|()| Second::on(&mut rig, FIVE_G));
    let count =
        |is_relays, kind| seconds.iter().map(|it| it.records(is_relays, &[kind]).len()).sum();
    let (filler, probes): (usize, usize) = (count(false, kind::REPAIR), count(true, kind::RECODED));
    assert!(filler < 250 && (50..1_500).contains(&probes), "{filler} and {probes}");
}

#[test]
fn a_path_that_has_long_been_cut_gets_no_receipts() {
    let mut rig = with_the_fibre_cut(Setup::kestrel(1));
    rig.cut_at_cranes(FIBRE, false);
    rig.cut_at_cranes(FIVE_G, true);
    rig.run(3 * SECOND);
    let second = Second::on(&mut rig, FIVE_G);
    assert!(second.datagrams.len() > 10);
    assert_eq!(second.records(false, &[kind::HOP_RECEIPT]), [0_usize; 0]);
}

/// Four cranes send video to one thread, whose hops to the relays are wired.
fn centre(seed: u64) -> Rig {
    let mut setup = Setup::kestrel(seed).streams(4, 2_000).each_path(|it| {
        std::mem::swap(&mut it.near, &mut it.far);
        (it.far.shared, it.far.rate_mbit) = (Some(true), Some(10_000.0));
    });
    setup.scenario.receiver_thread = Some(ThreadKeys { connections: 4, ..ThreadKeys::default() });
    let mut rig = setup.open();
    rig.run(2 * SECOND);
    rig
}

#[test]
fn a_centres_relays_skip_what_the_fibre_has_brought_and_the_radios_are_still_measured() {
    let mut rig = centre(1);
    let seconds = [FIVE_G, MICROWAVE].map(|path| Second::on(&mut rig, path));
    for (path, second) in [FIVE_G, MICROWAVE].into_iter().zip(seconds) {
        let (sent, passed) = (second.senders_ratio(), second.air_ratio());
        println!("path {path}: {passed} of {sent}");
        assert!(sent > 2.0 && passed < 0.4 * sent, "{passed} of {sent}");
        let send = &rig.connection(CONSOLE).stats().paths[path].send;
        assert!((0.02..0.09).contains(&send.loss), "{}", send.loss);
        let delay = send.delay.as_micros().abs_diff([0, 25_000, 40_000][path]);
        assert!(delay < 4_000, "{:?}", send.delay);
    }
    let receipts = Second::on(&mut rig, FIBRE).records(false, &[kind::TRUNK_RECEIPT]).len();
    assert!(receipts <= 11, "{receipts} receipts for the quickest path");
}

#[test]
fn skipping_costs_nothing_at_a_cut_and_only_a_relay_that_still_skips_gets_receipts() {
    for seed in 0..4 {
        let mut rig = centre(seed);
        let since = rig.now();
        rig.cut_at_cranes(FIBRE, true);
        rig.run(SECOND / 2);
        let missed = rig.missed(since - 60 * MS..since + 100 * MS).0;
        assert!(missed <= 2, "seed {seed}: {missed} missed");
        for path in [FIVE_G, MICROWAVE] {
            let second = Second::on(&mut rig, path);
            let receipts = second.records(false, &[kind::TRUNK_RECEIPT]).len();
            let skipped = second.records(true, &[kind::SKIPPED]).len();
            println!("seed {seed}, path {path}: {receipts} receipts, {skipped} skipped");
            assert!(receipts <= skipped / 4 + 30);
        }
    }
}
