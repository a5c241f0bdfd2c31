//! Spares on real processes: a list that changes under running streams, a capacity, and a drain.

use hawser_daemon::log::{Action, Event};
use hawser_daemon::monitor::Target;
use hawser_testkit::eventually;
use rustix::process::Signal;

use crate::fixture::{Fixture, Service};
use crate::handover::{expect_named, start_guides};
use crate::namespace::in_own_network;

const INVENTORY: &str = r#"
tokens_expire = "2100-01-01"
clock_error = "1ms"
pool = [{ name = "fibre", rate = "20Mbit/s", relays = [{ numbers = "1", address = "127.0.0.1:7301" }] }]
stream = [{ name = "video", from = "crane", port_step = 1, centre_gateway_base = "127.0.0.1:8100", crane_gateway = "127.0.0.1:7311" }]
centre.north.hosts.a = "1-3"
"#;
const SPARES: &str = "centre.south = { capacity = 2, standby = { b = '1-3', c = '1-3' } }";

/// The cranes share this host, so each gets a gateway of its own.
fn write_fleet(fixture: &Fixture, more: &str) {
    fixture.write("inventory.toml", &format!("{INVENTORY}{more}"));
    fixture.run("fleet inventory.toml --out out");
    for crane in 1..=3 {
        let text = fixture.read(&format!("out/cranes/crane-000{crane}.toml"));
        fixture.write(&format!("{crane}.toml"), &text.replace(":7311", &format!(":731{crane}")));
    }
}

pub fn target(console: &Service) -> Target {
    Target::local().unwrap().into_iter().find(|it| it.pid() == Some(console.pid())).unwrap()
}

fn controlled(console: &Service) -> usize {
    target(console).cranes().unwrap().controlled.len()
}

#[test]
fn spares_come_and_go_within_an_epoch_and_a_drain_fills_them_in_order_up_to_their_capacity() {
    let Some(()) = in_own_network() else { return };
    let fixture = Fixture::in_memory();
    write_fleet(&fixture, "");
    let _relay = fixture.start("relay out/relays/fibre-1.toml");
    let cranes = [1, 2, 3].map(|it| fixture.start(&format!("endpoint {it}.toml")));
    let north = fixture.start("endpoint out/centres/north/a.toml");
    for crane in &cranes {
        crane.wait_for(|it| matches!(it, Event::NewEpoch { .. }));
    }
    for more in [SPARES, "", SPARES] {
        write_fleet(&fixture, more);
        for service in [&north].into_iter().chain(&cranes) {
            fixture.run(&format!("reload {}", service.pid()));
            let line = service
                .wait_for(|it| matches!(it, Event::EpochEnded { .. } | Event::Reloaded { .. }));
            assert!(matches!(line, Event::Reloaded { .. }), "{line:?}");
        }
    }
    let drain = format!("drain --pid {}", north.pid());
    fixture.refuses(&format!("{drain} --wait 1s"), &["still controls 3", "crane-0001"]);
    fixture.run(&format!("{drain} --undo"));

    let spares =
        ["b", "c"].map(|it| fixture.start(&format!("endpoint out/centres/south/{it}.toml")));
    for spare in &spares {
        (0..3).for_each(|_| _ = spare.wait_for(|it| matches!(it, Event::Controller { .. })));
    }
    assert!(fixture.run(&drain).contains("can be stopped"));
    eventually("the spares have them", || spares.iter().map(controlled).sum::<usize>() == 3);
    assert_eq!(spares.each_ref().map(controlled), [2, 1]);
    for crane in &cranes {
        let is_spare = |name: &String| name != "north.a";
        let named = crane.wait_for(
            |it| matches!(it, Event::Controller { console: Some(name) } if is_spare(name)),
        );
        assert!(
            matches!(named, Event::Controller { console: Some(name) } if name.starts_with("south."))
        );
    }
}

#[test]
fn a_full_spare_that_restarts_gets_its_own_cranes_back_and_no_more() {
    let Some(()) = in_own_network() else { return };
    let fixture = Fixture::in_memory();
    write_fleet(&fixture, SPARES);
    let _relay = fixture.start("relay out/relays/fibre-1.toml");
    let _cranes = [1, 2, 3].map(|it| fixture.start(&format!("endpoint {it}.toml")));
    let north = fixture.start("endpoint out/centres/north/a.toml");
    let mut take = fixture.command(&format!("take --all --pid {}", north.pid()));
    eventually("it has them all", || take.output().unwrap().status.success());
    let drain = format!("drain --pid {} --wait 1s", north.pid());
    fixture.refuses(&drain, &["still controls 3"]);
    for _ in 0..2 {
        let spare = fixture.start("endpoint out/centres/south/b.toml");
        eventually("the spare is full", || controlled(&spare) >= 2 && controlled(&north) <= 1);
        fixture.refuses(&drain, &["still controls 1"]);
        assert_eq!(controlled(&spare), 2);
    }
}

/// What a drain says that has ended with cranes that may be its console's.
fn doubt_of(fixture: &Fixture, drain: &str) -> String {
    let said = fixture.command(&format!("{drain} --wait 1s")).output().unwrap();
    assert!(said.status.code() == Some(3) && said.stdout.is_empty(), "{said:?}");
    String::from_utf8(said.stderr).unwrap()
}

#[test]
fn a_drain_names_the_cranes_that_it_does_not_hear() {
    let Some(()) = in_own_network() else { return };
    let fixture = Fixture::in_memory();
    write_fleet(&fixture, SPARES);
    let north = fixture.start("endpoint out/centres/north/a.toml");
    let said = doubt_of(&fixture, &format!("drain --pid {}", north.pid()));
    assert!((1..=3).all(|it| said.contains(&format!("crane-000{it}"))), "{said}");
}

#[test]
fn a_drain_waits_for_a_crane_that_is_not_heard_unless_that_was_anothers() {
    let Some(()) = in_own_network() else { return };
    let (fixture, [crane, north, south]) = start_guides(&["takeover_after"]);
    let drain = |console: &Service| format!("drain --pid {}", console.pid());
    crane.signal(Signal::STOP);
    for console in [&north, &south] {
        let state = || target(console).get("/v1/cranes/crane-17").unwrap();
        eventually("the crane is not heard", || state().contains("unknown"));
    }
    assert!(doubt_of(&fixture, &drain(&north)).contains("crane-17"));
    assert!(fixture.run(&drain(&south)).contains("can be stopped"));
    fixture.run(&format!("{} --undo", drain(&south)));
    crane.signal(Signal::CONT);
    assert!(fixture.run(&drain(&north)).contains("can be stopped"));
    expect_named(&crane, Some("south"));
}

#[test]
fn a_drain_leaves_the_console_alone_if_the_relay_is_stopped_or_dead() {
    let Some(()) = in_own_network() else { return };
    let fixture = Fixture::in_memory();
    write_fleet(&fixture, "");
    let _north = fixture.start("endpoint out/centres/north/a.toml");
    fixture.refuses("drain", &["no relay answers", "--console"]);
    let relay = fixture.start("relay out/relays/fibre-1.toml");
    assert!(doubt_of(&fixture, "drain --console").contains("crane-0001"));
    relay.signal(Signal::STOP);
    std::thread::scope(|scope| {
        scope.spawn(|| fixture.refuses("drain", &["no relay answers"]));
        fixture.refuses("drain --console", &[&format!("process {} does not answer", relay.pid())]);
    });
}

/// What north's drain says, with no standby, if `meanwhile` ends it. That must be a failure.
fn failure_of_a_drain(meanwhile: impl FnOnce(&Fixture, [&Service; 2])) -> String {
    let (fixture, [crane, north, south]) = start_guides(&["takeover_after"]);
    drop(south);
    let mut drain = fixture.command(&format!("drain --pid {} --wait 60s", north.pid()));
    let drain = std::thread::spawn(move || drain.output().unwrap());
    north.wait_for(|it| matches!(it, Event::Command(it) if it.action == Action::Drain));
    meanwhile(&fixture, [&crane, &north]);
    let said = drain.join().unwrap();
    assert!(said.status.code() == Some(1) && said.stdout.is_empty(), "{said:?}");
    String::from_utf8(said.stderr).unwrap()
}

/// `release --all` and `take --all` go by that list too.
#[test]
fn a_console_that_is_stopping_never_lists_fewer_cranes_and_its_drain_fails() {
    let Some(()) = in_own_network() else { return };
    failure_of_a_drain(|_, [crane, north]| {
        let own = target(north);
        // The stop then waits for the crane.
        crane.signal(Signal::STOP);
        north.signal(Signal::TERM);
        while let Ok(cranes) = own.cranes() {
            assert_eq!(cranes.names.len(), 1);
        }
    });
}

#[test]
fn a_drain_that_is_undone_fails_even_if_the_crane_then_goes() {
    let Some(()) = in_own_network() else { return };
    let said = failure_of_a_drain(|fixture, [_, north]| {
        fixture.run(&format!("drain --pid {} --undo", north.pid()));
        fixture.run(&format!("release --all --pid {}", north.pid()));
    });
    assert!(said.contains("undone"), "{said}");
}
