//! Commands that wait for a stalled program, while control changes or does not.

use super::*;

/// How many of ten commands a program gets that reads them only after `fault`.
fn read_after(kind: Kind, fault: impl FnOnce(&mut Pair, &Endpoint)) -> usize {
    let mut pair = Pair::with_own_id(&[("hoist", ""), ("slew", "")]);
    let (crane, (_console, sender, _)) = (pair.open(CRANE, kind), pair.sender("hoist"));
    let mut receiver = crane.peer("peer").unwrap().receiver("hoist").unwrap();
    meet(&sender, &mut receiver);
    send(&sender, 0..10, 0);
    match kind {
        Kind::Attached => arrive(&pair.crane, 10),
        Kind::Linked => {
            eventually("they arrive", || receiver.stream().stats().unwrap().received == 10)
        }
    }
    fault(&mut pair, &crane);
    read(&mut receiver, 0..10).delivered.into_iter().flatten().count()
}

/// Replaces the console's host, and returns once the crane obeys the new one.
fn raise_generation(pair: &mut Pair) {
    pair.fixture.edit("console.toml", "same_host", "generation = 1\nsame_host");
    pair.restart(CONSOLE);
    pair.sender("slew");
}

#[test]
fn a_new_generation_ends_the_commands_of_a_stream_that_runs_or_that_a_reload_has_ended() {
    let edits = [
        ("hoist", "hoist"),
        ("deadline = '20s'", "deadline = '19s'"),
        ("hoist", "another"),
        ("name = 'peer'", "name = 'renamed'"),
    ];
    for (kind, (from, to)) in KINDS.into_iter().flat_map(|kind| edits.map(|it| (kind, it))) {
        let read = read_after(kind, |pair, crane| {
            pair.fixture.edit("crane.toml", from, to);
            match kind {
                Kind::Attached => _ = pair.crane.reload().unwrap(),
                Kind::Linked => _ = crane.reload().unwrap(),
            }
            raise_generation(pair);
        });
        assert_eq!(read, 0, "{kind:?}, {to}");
    }
}

#[test]
fn commands_outlast_their_service_while_control_does_not_change() {
    assert_eq!(read_after(Kind::Attached, |pair, _| pair.crane.stop(Signal::TERM)), 10);
    let restart = |pair: &mut Pair, crane: &Endpoint| {
        let stream = crane.peer("peer").unwrap().stream("hoist").unwrap();
        let old = stream.epoch().unwrap();
        pair.restart(CRANE);
        eventually("it is back", || ![None, old].contains(&stream.epoch().unwrap()));
    };
    assert_eq!(read_after(Kind::Attached, restart), 10);
}

#[test]
fn a_program_that_was_stopped_gets_no_command_from_before_a_change_at_the_next_service() {
    for has_stopped_too in [false, true] {
        let mut pair = Pair::with_own_id(&[("hoist", "deadline = '5s'"), ("slew", "")]);
        let ((_console, sender, _), client) = (pair.sender("hoist"), pair.client(CRANE, "hoist"));
        assert_eq!(client.line(), "epoch");
        client.stop();
        send(&sender, 0..1, 0);
        arrive(&pair.crane, 1);
        pair.restart(CRANE);
        raise_generation(&mut pair);
        if has_stopped_too {
            pair.crane.stop(Signal::TERM);
        }
        client.program.signal(Signal::CONT);
        assert_eq!(client.line(), "lost 1 from 0");
    }
}
