//! What a crane, a desk and the operator are told when an assignment ends, is repeated or brings nothing.

use std::net::UdpSocket;
use std::thread;
use std::time::Duration;

use hawser_daemon::log::Event;
use hawser_daemon::switchboard::{Cause, Mode};
use hawser_testkit::{TIMEOUT, eventually};
use rustix::process::Signal;

use super::desks::{Terminal, write_files};
use super::forwarding::{
    CRANE, DESK, EPOCH_ENDED, LINK_DOWN, LINK_UP, MESSAGE, NEW_EPOCH, Recorder, SLEW, film,
};
use crate::accounts::status;
use crate::background::Background;
use crate::fixture::Service;
use crate::namespace::run;

const HOST: &str = "fleet/centres/north/north-1.toml";

/// Desk 1 drives, and its crane has had three commands.
fn driven_terminal() -> Option<(Terminal, UdpSocket)> {
    let terminal = Terminal::start_with_first_stream(SLEW)?;
    let plc = UdpSocket::bind("127.0.0.1:7304").unwrap();
    plc.set_read_timeout(Some(TIMEOUT)).unwrap();
    terminal.assign(1, "control");
    write(3);
    (0..3).for_each(|_| _ = super::receive(&plc, &mut []).unwrap());
    Some((terminal, plc))
}

/// The desk has then written seven more, which its host cannot hear yet.
fn terminal_with_unheard_commands() -> Option<(Terminal, UdpSocket)> {
    let (terminal, plc) = driven_terminal()?;
    cut("sport");
    write(7);
    eventually("they are sent", || sent(&terminal.desks[0]) == 10);
    Some((terminal, plc))
}

fn write(count: usize) {
    let joystick = UdpSocket::bind("127.0.0.1:0").unwrap();
    (0..count).for_each(|_| _ = joystick.send_to(b"left", "127.0.0.1:7414").unwrap());
}

/// Drops the packets from desk 1, which have its port as their `sport`, or those to it.
fn cut(key: &str) {
    let rule = format!("type filter hook input priority 0; udp {key} 7419 drop");
    run(&format!("nft 'table inet cut {{ chain c {{ {rule}; }}; }}'"));
}

fn sent(desk: &Service) -> u64 {
    status(desk.pid()).streams().find(|it| it.name == "slew").unwrap().messages.sent
}

fn received(host: &Service) -> u64 {
    status(host.pid()).streams().filter(|it| it.name == "slew").map(|it| it.messages.received).sum()
}

fn is_the_rest(event: &Event) -> bool {
    matches!(event, Event::LostAfterEnd(it) if (it.first, it.count) == (3, 7))
}

/// The desk's epoch ends only after the crane's, and after the stream that has carried it.
#[test]
fn a_crane_gets_numbers_for_the_commands_that_its_hosts_reload_has_dropped() {
    let Some((terminal, _plc)) = terminal_with_unheard_commands() else { return };
    terminal.port.0.edit("inventory.toml", "'20s'", "'21s'");
    write_files(&terminal.port);
    terminal.host.reload().unwrap();
    run("nft delete table inet cut");
    terminal.host.wait_for(is_the_rest);
    terminal.assign(2, "control");
    terminal.crane.wait_for(is_the_rest);
}

#[test]
fn a_crane_that_restarts_while_its_desk_is_cut_off_gets_numbers_for_all_its_commands() {
    let Some((mut terminal, _plc)) = driven_terminal() else { return };
    cut("dport");
    terminal.crane.signal(Signal::KILL);
    eventually("the crane is dead", || UdpSocket::bind("127.0.0.1:7300").is_ok());
    terminal.crane = terminal.port.0.start(&format!("endpoint {CRANE}"));
    eventually("its control has ended", || terminal.modes() == "watch - -");
    write(7);
    eventually("the host has them", || received(&terminal.host) == 10);
    run("nft delete table inet cut");
    terminal.host.wait_for(|it| matches!(it, Event::EpochEnded { next: 10, .. }));
    terminal.assign(2, "control");
    terminal.crane.wait_for(is_the_rest);
}

#[test]
fn a_crane_gets_the_last_numbers_of_a_desk_that_returns_after_another_has_driven() {
    let Some((mut terminal, plc)) = terminal_with_unheard_commands() else { return };
    terminal.desks[0].signal(Signal::KILL);
    eventually("the desk is dead", || UdpSocket::bind("127.0.0.1:7414").is_ok());
    run("nft delete table inet cut");
    terminal.assign(2, "control");
    plc.send_to(b"right", "127.0.0.1:7424").unwrap();
    super::receive(&plc, &mut []).unwrap();
    terminal.desks[0] = terminal.port.0.start(&format!("endpoint {DESK}"));
    terminal.host.wait_for(is_the_rest);
    terminal.assign(1, "control");
    terminal.crane.wait_for(is_the_rest);
}

#[test]
fn a_crane_gets_numbers_for_what_its_desk_has_sent_while_their_host_restarted() {
    for signal in [Signal::TERM, Signal::KILL] {
        let Some((mut terminal, _plc)) = terminal_with_unheard_commands() else { return };
        terminal.host.signal(signal);
        eventually("the host has gone", || {
            std::net::TcpStream::connect(("127.0.0.1", super::desks::HOST)).is_err()
        });
        terminal.host = terminal.port.0.start(&format!("endpoint {HOST}"));
        run("nft delete table inet cut");
        terminal.host.wait_for(is_the_rest);
        terminal.assign(2, "control");
        terminal.crane.wait_for(is_the_rest);
    }
}

/// The crane stands still, so the epoch that has carried the desk's is still running out when the next desk comes.
#[test]
fn a_crane_gets_a_desks_last_numbers_with_the_assignment_that_cuts_their_epoch_short() {
    let Some((mut terminal, _plc)) = driven_terminal() else { return };
    terminal.crane.signal(Signal::STOP);
    write(1);
    eventually("the host has it", || received(&terminal.host) == 4);
    cut("sport");
    write(6);
    eventually("they are sent", || sent(&terminal.desks[0]) == 10);
    terminal.desks[0].signal(Signal::KILL);
    eventually("the desk is dead", || UdpSocket::bind("127.0.0.1:7414").is_ok());
    run("nft delete table inet cut");
    terminal.desks[0] = terminal.port.0.start(&format!("endpoint {DESK}"));
    terminal.host.wait_for(|it| matches!(it, Event::LostAfterEnd(_)));
    let crane = terminal.crane.pid();
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_millis(200));
            run(&format!("kill -CONT {crane}"));
        });
        terminal.assign(2, "control");
    });
    terminal
        .crane
        .wait_for(|it| matches!(it, Event::LostAfterEnd(it) if it.first + it.count == 10));
}

/// The cause of the next `desk` line that is not a command's.
fn next_cause(service: &Service) -> Cause {
    let is_a_commands = |it| matches!(it, Cause::Assigned | Cause::Released);
    match service.wait_for(|it| matches!(*it, Event::Desk { cause, .. } if !is_a_commands(cause))) {
        Event::Desk { cause, .. } => cause,
        _ => unreachable!(),
    }
}

#[test]
fn a_desk_and_a_host_log_their_own_stop_as_that() {
    let Some(mut terminal) = Terminal::start() else { return };
    terminal.assign(1, "control");
    terminal.desks[0].stop(Signal::TERM);
    assert_eq!(next_cause(&terminal.desks[0]), Cause::Stopped);
    assert_eq!(next_cause(&terminal.host), Cause::DeskGone);
    terminal.assign(2, "control");
    terminal.host.stop(Signal::TERM);
    assert_eq!(next_cause(&terminal.host), Cause::Stopped);
}

#[test]
fn a_reload_that_changes_a_command_stream_is_named_as_the_end_of_control() {
    let Some(terminal) = Terminal::start_with_first_stream(SLEW) else { return };
    // Only the crane's, since a reload may close the desk's or the crane's first.
    let file = terminal.port.0.read(HOST);
    let place = terminal.port.0.find(HOST, "20s");
    assert!(file[..place].rsplit_once("switched = ").unwrap().1.starts_with("\"crane"), "{file}");
    terminal.assign(1, "control");
    terminal.port.0.edit(HOST, "20s", "21s");
    terminal.port.0.run(&format!("reload {}", terminal.host.pid()));
    assert_eq!(next_cause(&terminal.host), Cause::Reloaded);
    assert_eq!(next_cause(&terminal.desks[0]), Cause::Reloaded);
}

#[test]
fn a_repeated_assignment_ends_no_epoch_and_may_name_another_operator() {
    let slew = format!("framed = true\n{SLEW}\nframed = true\ndeadline = '20s'");
    let Some(terminal) = Terminal::start_with_first_stream(&slew) else { return };
    let [plc, screen] = [7304, 7410].map(|port| {
        let socket = UdpSocket::bind(("127.0.0.1", port)).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        Recorder(socket)
    });
    let recorder = Recorder::watching(&terminal, 3);
    terminal.assign(1, "control");
    // A command's frame comes back to the joystick, so that is a socket of its own.
    let joystick = UdpSocket::bind("127.0.0.1:0").unwrap();
    for number in 0..4 {
        film(b"picture");
        joystick.send_to(b"left", "127.0.0.1:7414").unwrap();
        let kinds: &[u8] = if number == 0 { &[MESSAGE] } else { &[MESSAGE, EPOCH_ENDED] };
        for application in [&plc, &screen, &recorder] {
            let (kind, seq, _) = application.next(kinds);
            assert_eq!((kind, seq), (MESSAGE, number));
        }
        terminal.assign(3, "watch");
        let again = format!("desk control desk-0001 crane-0007 --operator shift-{}", number / 2);
        eventually(&again, || terminal.port.0.command(&again).output().unwrap().status.success());
    }
    terminal.desks[0].wait_for(|it| {
        matches!(it, Event::Desk { operator: Some(name), mode: Some(Mode::Control), .. } if name == "shift-1")
    });
}

#[test]
fn a_desk_is_listed_as_waiting_for_as_long_as_it_gets_nothing_of_its_crane() {
    let Some(terminal) = Terminal::start() else { return };
    terminal.assign(1, "control");
    terminal.assign(3, "watch");
    let is_listed = |first: &str, third: &str| {
        let list = terminal.port.0.run(&format!("desk list --pid {}", terminal.host.pid()));
        [format!("desk-0001 {first} crane"), format!("desk-0003 {third} crane")]
            .iter()
            .all(|it| list.contains(it))
    };
    terminal.crane.signal(Signal::STOP);
    eventually("both wait", || is_listed("waits to control", "waits for"));
    terminal.crane.signal(Signal::CONT);
    eventually("both have it", || is_listed("controls", "watches"));
    terminal.port.0.command("release crane-0007").output().unwrap();
    eventually("both wait", || is_listed("waits for", "waits for"));
}

/// Its desk sends nothing, so no message shows that it is heard.
#[test]
fn a_crane_that_is_reloaded_in_an_outage_hears_when_that_is_over() {
    let slew = format!("framed = true\n{}", SLEW.replace("20s", "1.234s"));
    let Some(terminal) = Terminal::start_with_first_stream(&slew) else { return };
    let plc = Recorder(UdpSocket::bind("127.0.0.1:7304").unwrap());
    plc.0.set_read_timeout(Some(TIMEOUT)).unwrap();
    terminal.assign(1, "control");
    thread::sleep(Duration::from_secs(1));
    terminal.relay.signal(Signal::STOP);
    plc.next(&[LINK_DOWN]);
    terminal.port.0.edit(CRANE, "1.234s", "1.235s");
    terminal.crane.reload().unwrap();
    terminal.relay.signal(Signal::CONT);
    plc.next(&[NEW_EPOCH]);
    plc.next(&[LINK_UP]);
}

#[test]
fn a_desk_that_restarts_in_an_outage_hears_before_its_next_picture_that_this_is_over() {
    let Some(mut terminal) = Terminal::start_with("framed = true") else { return };
    let recorder = Recorder::watching(&terminal, 1);
    terminal.relay.signal(Signal::STOP);
    recorder.next(&[LINK_DOWN]);
    terminal.desks[0].stop(Signal::TERM);
    terminal.desks[0] = terminal.port.0.start(&format!("endpoint {DESK}"));
    terminal.relay.signal(Signal::CONT);
    terminal.assign(1, "watch");
    let _pictures = Background::repeat(|| {
        film(b"picture");
        thread::sleep(Duration::from_millis(20));
    });
    assert_eq!(recorder.next(&[LINK_UP, MESSAGE]).0, LINK_UP);
}
