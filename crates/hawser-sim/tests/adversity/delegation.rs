//! A relay makes the sparse repairs for the hop behind it, and the sender makes them whenever it does not.

use hawser_proto::Recode;
use hawser_sim::adversary::HopPacket;

use crate::rig::*;

/// The fibre is cut, and both radios lose 5% in fades of 10 ms.
fn in_long_fades(setup: Setup) -> Rig {
    let mut rig = setup.build();
    rig.relays[FIVE_G].compromise();
    let mut rig = rig.open();
    rig.cut_at_cranes(FIBRE, true);
    rig.run(3 * SECOND);
    rig
}

fn fading() -> Setup {
    Setup::kestrel(4).fading(0.05, 10.0)
}

/// What the sender and the relay add to the 5G path's copy in the next second, for each message.
fn repairs(rig: &mut Rig) -> (f64, f64) {
    let (console, relay) = (rig.address(CONSOLE, FIVE_G), rig.relays[FIVE_G].address);
    rig.overhear(1);
    let heard = rig.overhear(SECOND);
    let per_message = |from, kinds: &[u8]| {
        heard.iter().filter(|it| it.from == from && it.has(kinds)).count() as f64 / 2_000.0
    };
    (per_message(console, kind::DATA) - 1.0, per_message(relay, &[kind::RECODED]))
}

#[test]
fn the_sender_takes_over_from_a_relay_that_stops_or_only_pretends() {
    let stop: fn(&mut Rig) = |rig| {
        let relay = &mut rig.relays[FIVE_G];
        relay.config.recode = Recode::Off;
        relay.host.running().unwrap().reconfigure(relay.config.clone());
    };
    let pretend: fn(&mut Rig) = |rig| {
        let withhold = |it: HopPacket| Vec::from_iter((it.kind != kind::RECODED).then_some(it));
        rig.relays[FIVE_G].liar().set_lie(Some(Box::new(withhold)));
    };
    for fail in [stop, pretend] {
        let mut rig = in_long_fades(fading());
        let (sender, relay) = repairs(&mut rig);
        assert!(sender < 0.15 && relay > 0.35, "{sender} and {relay}");
        fail(&mut rig);
        rig.run(SECOND);
        let (sender, relay) = repairs(&mut rig);
        assert!(sender > 0.35 && relay == 0.0, "{sender} and {relay}");
    }
}

#[test]
fn the_sender_keeps_the_repairs_for_loss_before_the_relay() {
    let setup = fading().each_path(|path| std::mem::swap(&mut path.near, &mut path.far));
    let (sender, relay) = repairs(&mut in_long_fades(setup));
    assert!(sender > 0.35 && relay < 0.01, "{sender} and {relay}");
}
