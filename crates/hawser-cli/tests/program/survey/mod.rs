//! `hawser survey` on real sockets. The tests of `hawser-survey` check its figures, in virtual time.

#[path = "../../../../hawser-survey/tests/sites/drawn.rs"]
mod drawn;
mod real_sites;
mod routes;

use std::net::{SocketAddr, UdpSocket};
use std::process::Stdio;
use std::time::Duration;

use hawser_testkit::{eventually, reserve_address};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::fixture::{Fixture, Program, Service};

fn listen(fixture: &Fixture, addresses: &[SocketAddr]) -> Program {
    fixture.run("keygen --pool survey.secret");
    let mut command = fixture.command("survey listen");
    command.args(addresses.iter().map(ToString::to_string));
    let log = std::fs::File::create(fixture.path("listener.log")).unwrap();
    let listener = Program(command.stdout(log).stderr(Stdio::inherit()).spawn().unwrap());
    eventually("it listens", || fixture.read("listener.log").lines().count() == addresses.len());
    listener
}

/// Starts a crane and a centre with the `path` lines that a survey has printed. Returns them, and for the video and the
/// commands a socket that sends and one that receives.
fn paste(fixture: &Fixture, printed: &str) -> ([Service; 2], [[UdpSocket; 2]; 2]) {
    let lines = Vec::from_iter(printed.split("\n\n").filter(|it| it.starts_with("path = [")));
    let sockets = [(); 2].map(|()| [(); 2].map(|()| UdpSocket::bind(reserve_address()).unwrap()));
    for [sender, receiver] in &sockets {
        sender.connect(reserve_address()).unwrap();
        receiver.set_nonblocking(true).unwrap();
        socket2::SockRef::from(receiver).set_recv_buffer_size(4 << 20).unwrap();
    }
    let keys = [0, 1].map(|end| {
        std::fs::remove_file(fixture.path(&format!("{end}.key"))).ok();
        fixture.run(&format!("keygen {end}.key"))
    });
    let (roles, streams) = (["initiator", "responder"], ["video", "commands"]);
    let services = [(0, 1), (1, 0)].map(|(end, other)| {
        let text = format!(
            "key.file = '{end}.key'\nthreads = 1\n[[peer]]\nname = 'other'\nid = 1\nrole = '{}'\n\
             public_key = '{}'\nsend = [{{ name = '{}', gateway = '{}' }}]\n\
             receive = [{{ name = '{}', gateway = '{}' }}]\n{}",
            roles[end],
            keys[other].trim(),
            streams[end],
            sockets[end][0].peer_addr().unwrap(),
            streams[other],
            sockets[other][1].local_addr().unwrap(),
            lines[end],
        );
        fixture.write(&format!("{end}.toml"), &text);
        fixture.start_logging(&format!("endpoint {end}.toml"), "endpoints.log")
    });
    for [sender, receiver] in &sockets {
        eventually("a message arrives", || {
            sender.send(&[0]).ok();
            receiver.recv(&mut [0]).is_ok()
        });
    }
    (services, sockets)
}

#[test]
fn a_survey_gives_path_lines_that_work_and_a_verdict_with_a_page() {
    let fixture = Fixture::new();
    let [a, b] = [reserve_address(), reserve_address()];
    let listener = listen(&fixture, &[a, b]);
    let probe = format!("survey probe site --path a={a} --path b={b}%lo --for 12s --up-to 5Mbit/s");
    let printed = fixture.run(&probe);
    drop(listener);
    paste(&fixture, &printed);
    fixture.refuses(&probe, &["site has a recording already"]);

    let judge = "survey judge site --video 30Mbit/s --report page.html";
    let output = fixture.command(judge).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("DOES NOT FIT: over"), "{output:?}");
    assert!(fixture.read("page.html").contains(">FAIL<"));
}

#[test]
fn a_survey_outlasts_its_terminal_and_one_that_is_killed_leaves_a_recording() {
    let (fixture, address) = (Fixture::new(), reserve_address());
    let _listener = listen(&fixture, &[address]);
    let probe = format!("survey probe site --path a={address} --for 2min --up-to 2Mbit/s");
    let mut prober = Program(fixture.command(&probe).spawn().unwrap());
    eventually("it has begun", || fixture.read("listener.log").lines().count() > 1);
    kill(Pid::from_raw(prober.0.id() as i32), Signal::SIGHUP).unwrap();
    while !fixture.path("site/survey.toml").exists() {
        assert!(prober.0.try_wait().unwrap().is_none(), "it has ended");
        std::thread::sleep(Duration::from_millis(100));
    }
    prober.0.kill().unwrap();
    let output = fixture.command("survey judge site --video 1Mbit/s").output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("was killed"), "{output:?}");
}

#[test]
fn mistakes_are_named() {
    let (fixture, address) = (Fixture::new(), reserve_address());
    let probe = format!("survey probe site --path a={address}");
    fixture.refuses(&probe, &["hawser keygen --pool survey.secret"]);
    let _listener = listen(&fixture, &[address]);
    fixture.run("keygen --pool other.secret");
    fixture
        .refuses(&format!("{probe} --secret other.secret"), &["a: nothing answers", "same secret"]);
    fixture.refuses(&format!("{probe}%nowhere0"), &["cannot send through nowhere0"]);
    fixture.refuses(&format!("{probe} --path a={address}"), &["two paths are named a"]);
    fixture.refuses(&format!("{probe} --for 2h"), &["12s to 60min"]);
    fixture.refuses("survey judge site --video 1Mbit/s", &["`hawser survey probe` wrote"]);
}
