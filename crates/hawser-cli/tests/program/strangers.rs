//! Another user of the machine listens under names like those of Hawser's processes, and never answers. Or it sends
//! them descriptors.

use std::io::{IoSlice, Write};
use std::mem::MaybeUninit;
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixListener, UnixStream};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use hawser_daemon::log::Event;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::{Signal, Uid};

use crate::api::pause;
use crate::fixture::{Fixture, Service, output};
use crate::namespace::{is_permitted, shell};

const INVENTORY: &str = "
    tokens_expire = '2100-01-01'
    take_waiting = true
    pool = [{ name = 'fibre', rate = '20Mbit/s', relays = [{ numbers = '1', address = '127.0.0.1:7301' }] }]
    stream = [{ name = 'commands', from = 'centre', port_step = 1, centre_gateway_base = '127.0.0.1:8000', crane_gateway = '127.0.0.1:7310' }]
    centre.north.hosts.a = '1'
    centre.south.standby.b = '1'";
const NOBODY: u32 = 65_534;
/// The commands may open fewer descriptors than the stranger has names.
const DESCRIPTORS: usize = 90;
const NAMES: usize = 100;

/// A relay, a crane and the console that has it. There are none unless the test can become another user, and has a
/// network of its own, where no other test meets its names.
fn start() -> Option<(Fixture, [Service; 3])> {
    is_permitted(shell(&format!("unshare --net setpriv --reuid={NOBODY} true"))).then_some(())?;
    let fixture = Fixture::in_memory();
    fixture.write("inventory.toml", INVENTORY);
    fixture.run("fleet inventory.toml --out out");
    let services = [
        "relay out/relays/fibre-1",
        "endpoint out/cranes/crane-0001",
        "endpoint out/centres/north/a",
    ];
    let services = services.map(|it| fixture.start(&format!("{it}.toml")));
    services[2].wait_for(|event| matches!(event, Event::Controller { console: Some(_) }));
    Some((fixture, services))
}

fn as_nobody<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let work = || {
        rustix::thread::set_thread_res_uid(None, Uid::from_raw(NOBODY), None).unwrap();
        work()
    };
    thread::scope(|scope| scope.spawn(work).join().unwrap())
}

fn address(name: &str) -> SocketAddr {
    SocketAddr::from_abstract_name(name).unwrap()
}

/// With this backlog, the one waiting connection makes every later `connect` block.
fn listen_in_silence(name: &str) -> UnixListener {
    let listener = UnixListener::bind_addr(&address(name)).unwrap();
    socket2::SockRef::from(&listener).listen(0).unwrap();
    UnixStream::connect_addr(&address(name)).unwrap();
    listener
}

#[test]
fn no_number_of_a_strangers_names_stops_a_take_a_release_or_a_drain() {
    let Some((fixture, [_relay, _crane, console])) = start() else { return };
    let pid = console.pid();
    let table = fs::read_to_string("/proc/thread-self/net/unix").unwrap();
    let true_line = table.lines().find(|line| line.contains(&format!("@hawser/{pid}-"))).unwrap();
    let (true_fields, true_name) = true_line.split_once('@').unwrap();
    let true_fields = Vec::from_iter(true_fields.split_whitespace());
    let _held = as_nobody(|| {
        let listen = |index| {
            let name = format!("hawser/{pid}-0-{index}");
            // The kernel's table prints a name as it is, so this one adds a line with the true socket's inode.
            let forged = format!("x\n0 0 0 0 0 0 {} @{name}", true_fields[6]);
            (listen_in_silence(&name), UnixDatagram::bind_addr(&address(&forged)).unwrap())
        };
        // A socket of another type can have the true one's name.
        let twin =
            socket2::Socket::new(socket2::Domain::UNIX, socket2::Type::SEQPACKET, None).unwrap();
        twin.bind(&socket2::SockAddr::unix(format!("\0{true_name}")).unwrap()).unwrap();
        twin.listen(0).unwrap();
        (Vec::from_iter((0..NAMES).map(listen)), twin)
    });
    for words in ["release crane-0001", &format!("take crane-0001 --pid {pid}"), "drain --undo"] {
        let mut limited = Command::new("prlimit");
        limited.args([&format!("--nofile={DESCRIPTORS}"), env!("CARGO_BIN_EXE_hawser")]);
        output(limited.args(words.split(' ')).current_dir(fixture.path("")));
    }
}

#[test]
fn a_strangers_silent_name_does_not_make_take_all_fail() {
    let Some((fixture, _services)) = start() else { return };
    let _held = as_nobody(|| listen_in_silence("hawser/1-silent"));
    let outcome = fixture.command("take --all").output().unwrap();
    let [printed, errors] =
        [&outcome.stdout, &outcome.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(!errors.contains("process 1 "), "{errors}");
    // On a busy machine the console itself may be too slow for `--all`.
    assert!(outcome.status.success() == printed.contains("is in control of"), "{printed}{errors}");
}

#[test]
fn neither_a_drain_nor_the_status_waits_until_a_stranger_times_out() {
    let Some((fixture, _services)) = start() else { return };
    let _held = as_nobody(|| listen_in_silence("hawser/1-silent"));
    for words in ["drain --undo", "status"] {
        hawser_testkit::eventually("it takes under five seconds", || {
            let began = Instant::now();
            let printed = fixture.command(words).output().unwrap().stdout;
            String::from_utf8_lossy(&printed).contains("7301")
                && began.elapsed() < Duration::from_secs(4)
        });
    }
}

#[test]
fn root_can_command_another_users_console_by_its_process_id() {
    let Some((fixture, [_relay, _crane, console])) = start() else { return };
    drop(console);
    // The program itself may be where that user cannot reach it.
    let script = format!(
        "cp out/centres/south/b.toml . && chown {NOBODY} . b.toml && exec 3<{}
        exec setpriv --reuid={NOBODY} /proc/self/fd/3 endpoint b.toml",
        env!("CARGO_BIN_EXE_hawser")
    );
    let console = Service::start(shell(&script).current_dir(fixture.path("")));
    console.wait_for(|event| matches!(event, Event::Controller { .. }));
    fixture.refuses("take crane-0001", &["--pid"]);
    fixture.run(&format!("take crane-0001 --pid {}", console.pid()));
}

/// A stranger can make the kernel's list skip a socket by chance. Here it skips all: the command's request for the list is
/// changed into one for sockets in no state.
#[test]
fn a_command_finds_a_console_that_the_kernels_list_has_skipped() {
    if !is_permitted(shell("strace -o /dev/null true")) {
        return;
    }
    let Some((fixture, _services)) = start() else { return };
    let request = ["28000000", "14000103", "0000000000000000", "01000000", "00000000"].concat();
    let program = env!("CARGO_BIN_EXE_hawser");
    for words in ["release", "take"] {
        let mut command = shell(&format!(
            "strace -o calls -e trace=sendto -e inject=sendto:poke_enter=@arg2={request}:when=1 {program} {words} crane-0001"
        ));
        command.current_dir(fixture.path(""));
        hawser_testkit::eventually(words, || command.output().unwrap().status.success());
        let calls = fixture.read("calls");
        let first = calls.lines().next().unwrap();
        assert!(first.contains("= 40 (INJECTED"), "{first}");
    }
}

/// Whether the kernel lets a socket refuse descriptors.
fn has_linux_6_16() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    release.split(['.', '-']).take(2).map(|it| it.parse::<u32>().unwrap()).ge([6, 16])
}

#[test]
fn a_strangers_descriptor_that_is_slow_to_close_holds_up_neither_the_metrics_nor_a_release() {
    let Some((fixture, [_relay, _crane, console])) = start() else { return };
    drop(console);
    let file = "out/centres/north/a.toml";
    fixture.write(file, &format!("metrics = '127.0.0.1:9750'\n{}", fixture.read(file)));
    let console = fixture.start(&format!("endpoint {file}"));
    console.wait_for(|event| matches!(event, Event::Controller { console: Some(_) }));

    let never_reads = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut slow = TcpStream::connect(never_reads.local_addr().unwrap()).unwrap();
    slow.set_nonblocking(true).unwrap();
    while slow.write(&[0; 1 << 16]).is_ok() {}
    // It must not read before it has the last copy of the descriptor.
    let name = pause(&console);
    let socket = as_nobody(|| UnixStream::connect_addr(&address(&name)).unwrap());
    let (attached, mut room) = ([slow.as_fd()], [MaybeUninit::uninit(); 64]);
    let mut control = SendAncillaryBuffer::new(&mut room);
    assert!(control.push(SendAncillaryMessage::ScmRights(&attached)));
    let request = [IoSlice::new(b"GET /health HTTP/1.1\r\n\r\n")];
    if sendmsg(&socket, &request, &mut control, SendFlags::empty()).is_ok() {
        socket2::SockRef::from(&slow).set_linger(Some(Duration::from_secs(600))).unwrap();
    }
    drop(slow);
    console.signal(Signal::CONT);

    let release = fixture.command("release crane-0001").output().unwrap();
    assert!(release.status.success() || !has_linux_6_16(), "{release:?}");
    "127.0.0.1:9750".parse::<hawser_daemon::monitor::Target>().unwrap().get("/metrics").unwrap();
}
