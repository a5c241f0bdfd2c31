//! The small terminal of `examples/`, driven as its page says.

use std::net::UdpSocket;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use hawser_testkit::eventually;
use rustix::process::Signal;

use crate::docs::blocks;
use crate::fixture::{Fixture, Program};
use crate::namespace::rerun_in_namespaces;
use crate::support::manual::Page;

const PAGE: Page = Page("docs/terminal.md");

#[test]
fn the_terminal_switches_a_desk_and_leaves_nothing_behind() {
    let Some(()) = rerun_in_namespaces() else { return };
    let (fixture, programs) =
        (Fixture::in_memory(), Path::new(env!("CARGO_BIN_EXE_hawser")).parent().unwrap());
    let (screen, mut sources) = (UdpSocket::bind("127.0.0.1:7410").unwrap(), Vec::new());
    screen.set_nonblocking(true).unwrap();
    let mut run = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/terminal/run"));
    run.env("PATH", format!("{}:{}", programs.display(), env::var("PATH").unwrap()));
    let mut terminal = Program(run.current_dir(fixture.path("")).spawn().unwrap());
    let read =
        |name: &str| fs::read_to_string(fixture.path("terminal").join(name)).unwrap_or_default();
    for name in ["crane-0001", "crane-0006", "crane-0012", "timer"] {
        eventually("it starts", || !read(&format!("{name}.pid")).is_empty());
    }

    let steps = [("crane-0003.commands", "hoist"), ("crane-0008.commands", "lower")];
    let scripts = blocks(PAGE, "sh");
    let (definitions, _) = scripts[0].split_once("\n\n").unwrap();
    for (script, (file, command)) in scripts.iter().zip(steps) {
        // A busy machine may lose a command, or be too slow for an assignment.
        eventually("the command arrives", || {
            let mut shell = Command::new("sh");
            shell.args(["-ec", &format!("{definitions}\n{script}")]);
            shell.current_dir(fixture.path("terminal")).output().unwrap();
            read(file).contains(command)
        });
        let mut packet = [0; 12];
        while screen.recv(&mut packet).is_ok() {}
        eventually("the video comes", || screen.recv(&mut packet).is_ok());
        sources.push(packet[8..].to_vec());
    }
    assert_eq!(sources[0], sources[1], "the player sees one source");
    for (file, command) in steps {
        assert!(read(file).lines().all(|it| it == command), "{file}: {}", read(file));
    }

    drop(screen);
    terminal.signal(Signal::TERM);
    terminal.finish();
    assert_eq!(fs::read_dir(fixture.path("")).unwrap().count(), 0);
    let sockets = fs::read_to_string("/proc/thread-self/net/udp").unwrap();
    assert_eq!(sockets.lines().count(), 1, "{sockets}");
}
