//! A controller whose thread has put the crane's connection aside.

use hawser_proto::ConnectionEvent;

use super::*;

fn put_aside(port: &mut Port, is_aside: bool) {
    port.command(A, |it, now| it.put_aside(now, is_aside));
}

#[test]
fn a_standby_gets_a_crane_that_is_aside_within_2_s() {
    for seed in 0..4 {
        let mut port = Port::open(Setup::kestrel(seed), 2, Some(500 * MS));
        port.allows_yielding = true;
        port.run(SECOND + seed * 61 * MS);
        put_aside(&mut port, true);
        port.run(500 * MS);
        assert_eq!(port.controllers(CRANE), [Some(A)]);
        port.run(1_500 * MS);
        let standby = port.consoles[1];
        port.expect_controller(Some(standby));
    }
}

#[test]
fn a_crane_that_is_aside_keeps_its_controller_and_its_epochs_unless_it_may_be_taken_over() {
    for seed in 0..4 {
        let mut port = Port::open(lossless(seed), 2, None);
        let epochs = port.epochs(CRANE);
        put_aside(&mut port, true);
        port.run(SECOND);
        let since = port.now();
        port.run(10 * SECOND);
        for stream in [MAIN, VIDEO] {
            let (missed, sent) = port.missed_of(stream, since..since + 9 * SECOND);
            assert!(missed == sent && sent > 2_000, "{missed} of {sent}");
        }
        let last = |port: &Port, end| {
            let is_link =
                |it: &_| matches!(it, ConnectionEvent::LinkDown | ConnectionEvent::LinkUp);
            port.events(end).filter(is_link).last()
        };
        assert_eq!([A, CRANE].map(|it| last(&port, it)), [Some(ConnectionEvent::LinkDown); 2]);
        put_aside(&mut port, false);
        port.run(100 * MS);
        assert_eq!([A, CRANE].map(|it| last(&port, it)), [Some(ConnectionEvent::LinkUp); 2]);
        let since = port.now();
        port.run(2 * SECOND);
        for stream in [MAIN, VIDEO] {
            assert_eq!(port.missed_of(stream, since..since + SECOND).0, 0);
        }
        assert_eq!((port.epochs(CRANE), port.controllers(CRANE)), (epochs, vec![Some(A)]));
    }
}

#[test]
fn a_crane_that_is_aside_hears_of_a_release_at_once() {
    let mut port = Port::open(lossless(1), 2, Some(10 * SECOND));
    put_aside(&mut port, true);
    port.run(1_100 * MS);
    port.start_release(A).unwrap();
    port.run(50 * MS);
    assert_eq!(port.controllers(CRANE), [Some(A), None]);
    port.await_outcome(A).unwrap();
}
