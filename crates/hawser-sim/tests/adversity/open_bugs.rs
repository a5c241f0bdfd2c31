//! Open bugs that a scenario file cannot show. Each test is expected to fail.

use hawser_proto::Recode;
use hawser_testkit::seeds::on_seeds;

use crate::rig::*;

/// `stand_still` starts and ends a standstill of 300 ms.
fn assert_losses_are_reported_within_100_ms(stand_still: impl Fn(&mut Rig, bool) + Sync) {
    on_seeds([1], |run| {
        let mut rig = Setup::kestrel(run.seed).losing(0.0).streams(1, 500).open();
        stand_still(&mut rig, true);
        let mut first_ms = None;
        for ms in 1..=1_000 {
            rig.run(MS);
            first_ms = first_ms.or((rig.losses()[MAIN] > 0).then_some(ms));
            if ms == 300 {
                stand_still(&mut rig, false);
            }
        }
        rig.settle();
        run.at_most("ms to the first report", first_ms.unwrap().into(), 300.0).open_bug("U4");
    });
}

#[test]
fn losses_are_reported_in_time_while_every_path_stands_still() {
    assert_losses_are_reported_within_100_ms(|rig, is_still| {
        [FIBRE, FIVE_G, MICROWAVE].into_iter().for_each(|path| rig.cut_at_cranes(path, is_still));
    });
}

#[test]
fn losses_are_reported_in_time_while_the_receiver_stands_still() {
    assert_losses_are_reported_within_100_ms(|rig, is_still| {
        rig.change_end(CRANE, if is_still { Change::Pause } else { Change::Wake });
    });
}

#[test]
fn a_relay_that_recodes_everything_does_not_make_a_clean_path_seem_lossy() {
    on_seeds([3], |run| {
        let [fitted, all] = [Recode::Fitted, Recode::All { window: 64 }].map(|recode| {
            let mut rig =
                Setup { recode, ..Setup::one_clean_path(run.seed).streams(1, 400) }.open();
            rig.run(2 * SECOND);
            rig.connection(CONSOLE).stats().paths[FIBRE].send.loss
        });
        assert!(fitted < 0.01);
        run.at_most("seeming loss", all, 0.01).open_bug("T33");
    });
}
