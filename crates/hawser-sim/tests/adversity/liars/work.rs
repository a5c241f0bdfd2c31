//! One relay serves many connections of a thread. The work that it causes them must cost no more than its cut.

use std::collections::{HashMap, VecDeque};

use hawser_codec::Encoder;
use hawser_proto::{Alarm, PathState};
use hawser_sim::adversary::{HopPacket, Lie};
use hawser_sim::scenario::ThreadKeys;
use hawser_testkit::seeds::on_seeds;

use super::future::equations_of_the_future;
use super::turn;
use crate::rig::centre::*;
use crate::rig::*;

fn port() -> Setup {
    Setup::kestrel(1).losing(0.05)
}

/// Calls `lie` for each source of the video, with an equation of it and of the 99 before it. The equation is true.
fn with_true_equations(
    mut lie: impl FnMut(HopPacket, HopPacket) -> Vec<HopPacket> + 'static,
) -> Lie {
    let mut encoders = HashMap::new();
    Box::new(move |source: HopPacket| {
        if source.kind != kind::SOURCE || source.body.len() < 200 {
            return vec![source];
        }
        let number = u32::from_be_bytes(source.body[5..9].try_into().unwrap());
        let (number, symbol) =
            ((1 << 32) + u64::from(number), &source.body[9..source.body.len() - 8]);
        let start = || Encoder::new(number, 1_400);
        let encoder = encoders.entry((source.to, source.head[1])).or_insert_with(start);
        if number < encoder.window().end {
            return vec![source];
        } else if number > encoder.window().end {
            *encoder = start();
        }
        encoder.push(symbol.len(), |room| room.copy_from_slice(symbol));
        encoder.retire_before(encoder.window().start.max(number - 99));
        let mut body = source.body[..3].to_vec();
        encoder.write_repair(number as u16, &[encoder.window()], &mut body);
        lie(HopPacket { kind: kind::RECODED, body, ..source.clone() }, source)
    })
}

fn late(packet: HopPacket) -> HopPacket {
    HopPacket { at: packet.at + 3 * MS, ..packet }
}

/// The receiver must decode every symbol, since each source comes after its equation.
fn equations_before_sources() -> Lie {
    with_true_equations(|equation, source| vec![equation, late(source)])
}

/// Each equation names two missing symbols. So it is solved only when the source of one comes.
fn equations_that_a_source_solves() -> Lie {
    let mut held = HashMap::new();
    with_true_equations(move |equation, source| match held.remove(&source.to) {
        None => Vec::from_iter(held.insert(source.to, source)),
        Some(first) => vec![equation, source.clone(), late(HopPacket { at: source.at, ..first })],
    })
}

/// The equations take 2.4 Mbit/s of each connection's 45.
#[test]
fn a_relay_that_spends_every_connections_budget_is_quarantined_and_no_worse_than_a_cut() {
    let mut rig = centre(port(), FIBRE, 5);
    // Measured with GFNI: such an equation takes 3.8 µs, and is counted as 10.8.
    rig.thread_keys(End::Receiver).work_ns = 0.35;
    turn(&mut rig, FIBRE, equations_of_the_future(MS / 5));
    expect_the_promise_for_all(&mut rig);
    for crane in 0..CRANES {
        assert!(rig.alarms(2 * crane + 1).contains(&Alarm::RelayQuarantined { path: FIBRE }));
    }
}

/// The thread is 70% busy with the fibre cut.
#[test]
fn true_equations_that_make_every_symbol_costly_are_no_worse_than_a_cut() {
    let mut rig = centre(port(), FIBRE, 5);
    rig.thread_keys(End::Receiver).work_ns = 1.6;
    turn(&mut rig, FIBRE, equations_before_sources());
    expect_the_promise_for_all(&mut rig);
}

#[test]
fn a_relay_pays_for_its_equations_although_a_source_solves_them() {
    let mut rig = centre(port(), FIBRE, 5);
    rig.thread_keys(End::Receiver).work_ns = 1.6;
    turn(&mut rig, FIBRE, equations_that_a_source_solves());
    expect_the_promise_for_all(&mut rig);
}

/// With the fibre cut, this thread is about 85% busy.
#[test]
fn a_relay_that_keeps_asking_for_too_much_gets_next_to_nothing_of_a_busy_thread() {
    let mut rig = centre(port(), FIBRE, 5);
    rig.thread_keys(End::Receiver).work_ns = 2.6;
    turn(&mut rig, FIBRE, equations_before_sources());
    expect_the_promise_for_all(&mut rig);
}

/// With the fibre cut, this thread is about 90% busy and loses next to nothing.
#[test]
fn true_equations_are_no_worse_than_a_cut_on_a_nearly_full_thread() {
    on_seeds([1], |run| {
        let mut rig = centre(Setup::kestrel(run.seed).losing(0.05), FIBRE, 5);
        rig.thread_keys(End::Receiver).work_ns = 2.9;
        turn(&mut rig, FIBRE, equations_before_sources());
        run.share("on_time", on_time_for_all(&mut rig), 0.999);
    });
}

/// True ones of symbols that are known, and false ones of symbols that are forgotten.
#[test]
fn equations_of_the_past_are_no_worse_than_a_cut() {
    let mut rig = centre(port(), FIBRE, 5);
    let lie = with_true_equations(|equation, source| {
        let mut forgotten = HopPacket { at: equation.at + 200 * MS, ..equation.clone() };
        forgotten.body.truncate(12);
        vec![source, equation, forgotten]
    });
    turn(&mut rig, FIBRE, lie);
    expect_the_promise_for_all(&mut rig);
}

/// The fibre is cut, and the radios lose 5% in fades of 10 ms. On 5G, only six connections are lied to, as if
/// they alone had that relay.
#[test]
fn a_lying_relay_costs_other_connections_nothing() {
    let mut setup = port().work_ns(0.35);
    for far in setup.scenario.paths[FIVE_G..].iter_mut().map(|path| &mut path.far) {
        (far.burst_ms, far.burst_packets, far.burst_shape) = (Some(10.0), None, None);
    }
    let mut rig = centre(setup, FIVE_G, 5);
    rig.cut_at_cranes(FIBRE, true);
    rig.run(3 * SECOND);
    let victims = Vec::from_iter((0..6).map(|it| rig.address(2 * it + 1, FIVE_G)));
    let mut lie = equations_of_the_future(MS / 5);
    let to_some = move |it: HopPacket| if victims.contains(&it.to) { lie(it) } else { vec![it] };
    turn(&mut rig, FIVE_G, Box::new(to_some));
    let of_others = |rig: &Rig| rig.losses()[8..CRANES].iter().sum::<u64>();
    let before = of_others(&rig);
    rig.run(8 * SECOND);
    let lost = of_others(&rig) - before;
    println!("24 other connections lost {lost} of 384,000");
    assert!(lost <= 384);
}

/// A receiver that is short of time sheds a source that it has already, and counts it as arrived. This relay drops
/// all the data, sends an old source under each packet's number, and keeps the receiver short of time with more of them.
#[test]
fn a_relay_cannot_hide_its_losses_behind_packets_that_are_shed() {
    let lost = |lies: bool| {
        let mut setup = port().streams(1, 2_000);
        let keys = ThreadKeys { read_us: 5.0, packet_us: 40.0, ..ThreadKeys::default() };
        setup.scenario.receiver_thread = Some(keys);
        let mut rig = super::with_liar(setup, FIBRE);
        let (mut old, mut burst_at) = (VecDeque::new(), 0);
        let lie = move |it: HopPacket| {
            if !it.to_receiver || !kind::DATA.contains(&it.kind) {
                return vec![it];
            }
            old.extend((it.kind == kind::SOURCE).then(|| it.body[..40].to_vec()));
            let is_full = old.len() > 100;
            old.pop_front_if(|_| is_full);
            let Some(mut body) = old.front().cloned().filter(|_| it.kind != kind::RECODED) else {
                return vec![];
            };
            body[3..5].copy_from_slice(&it.body[3..5]);
            let copies = if it.at >= burst_at { 100 } else { 1 };
            burst_at = if copies > 1 { it.at + 5 * MS } else { burst_at };
            vec![HopPacket { kind: kind::SOURCE, body, ..it }; copies]
        };
        rig.run(2 * SECOND);
        if lies {
            turn(&mut rig, FIBRE, Box::new(lie))
        } else {
            rig.cut_at_cranes(FIBRE, true)
        }
        rig.run(SECOND);
        let before = rig.losses()[0];
        rig.run(4 * SECOND);
        let state = rig.connection(CONSOLE).stats().paths[FIBRE].send.state;
        (rig.losses()[0] - before, state)
    };
    let ((cut, _), (lied, state)) = (lost(false), lost(true));
    assert!(lied <= cut + 8 && state != PathState::Active, "{lied} against {cut}, {state:?}");
}
