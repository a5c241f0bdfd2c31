//! Who may attach, and what the files say.

use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;

use hawser::config::{self, EndpointFile};
use hawser::ring::Bell;
use hawser::ring::socket::{self, ListedStream, Reply, Request};
use rustix::net::SocketAddrUnix;

use super::*;

#[test]
fn only_the_named_user_can_attach_and_a_reload_takes_the_stream_from_it() {
    let pair = Pair::new(&[("video", "user = 4242")]);
    let refusal = Endpoint::attach(pair.socket(CRANE)).unwrap_err().to_string();
    assert!(
        refusal.contains("no stream there is for user") && refusal.contains("`user`"),
        "{refusal}"
    );
    if !rustix::process::geteuid().is_root() {
        return hawser_testkit::skip("only root can be another user");
    }
    for directory in [pair.fixture.path(""), pair.fixture.runtime_directory()] {
        fs::set_permissions(directory, fs::Permissions::from_mode(0o755)).unwrap();
    }
    let stranger = pair.client_command(CRANE, "video").uid(4243).output().unwrap();
    assert!(String::from_utf8_lossy(&stranger.stderr).contains("for user 4243"), "{stranger:?}");
    let mut client = Client::start(pair.client_command(CRANE, "video").uid(4242));
    assert_eq!(client.line(), "epoch");

    pair.rewrite(CRANE, &[("video", "user = 'root'")]);
    pair.crane.reload().unwrap();
    eventually("its stream closes", || client.program.has_ended());
    assert!(matches!(next(&mut pair.receiver("video").1), Event::NewEpoch(_)));
}

#[test]
fn handles_close_if_the_service_comes_back_for_another_user() {
    let mut pair = Pair::new(&[("video", "")]);
    let (_crane, mut receiver) = pair.receiver("video");
    pair.rewrite(CRANE, &[("video", "user = 4242")]);
    pair.restart(CRANE);
    while next(&mut receiver) != Event::Closed {}
}

#[test]
fn mistakes_are_named_and_a_second_service_cannot_take_the_socket() {
    let mut pair = Pair::new(&[("video", "")]);
    let Pair { fixture, .. } = &pair;
    fixture.run("check crane.toml console.toml");
    let variant = |from: &str, to: &str| {
        fixture.write("other.toml", &fixture.read("console.toml").replacen(from, to, 1))
    };
    variant("ring = true", "ring = true\ngateway = '127.0.0.1:7000'");
    fixture.refuses("check other.toml", &["send[video].ring", "remove one"]);
    variant("ring = true", "user = 'root'");
    fixture.refuses("check other.toml", &["send[video].user", "ring = true"]);
    variant("ring = true", "ring = true\nuser = 'nobody-of-that-name'");
    let warned = fixture.command("check other.toml crane.toml").output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&warned).contains("no user `nobody-of-that-name`"));
    variant("key =", &format!("socket = {:?}\nkey =", pair.socket(CRANE)));
    fixture.refuses("endpoint other.toml", &["socket", "stop the service that has it"]);
    variant("key =", "socket = 'crane.toml'\nkey =");
    fixture.refuses("endpoint other.toml", &["socket", "choose another path"]);
    pair.attach(CRANE);

    pair.crane.stop(rustix::process::Signal::TERM);
    let absent = Endpoint::attach(pair.socket(CRANE)).unwrap_err().to_string();
    assert!(!pair.socket(CRANE).exists() && absent.contains("start `hawser endpoint`"), "{absent}");
}

#[test]
fn an_inventory_gives_rings_to_either_end() {
    let fixture = Fixture::new();
    let write = |keys: &str| {
        let rest = "tokens_expire = '2100-01-01'
            centre.north.hosts = { a = '16-17' }
            pool = [{ name = 'fibre', rate = '10Mbit/s', relays = [{ numbers = '1', address = '127.0.0.1:7400' }] }]";
        fixture.write(
            "inventory.toml",
            &format!("{rest}\n[[stream]]\nname = 'video'\nfrom = 'crane'\n{keys}"),
        );
    };
    let run = "fleet inventory.toml --out out";
    write("centre_ring = true");
    fixture.refuses(run, &["stream[video].crane_gateway", "crane_ring = true"]);
    write("centre_ring = true\ncrane_ring = true\ncrane_gateway = '127.0.0.1:7300'");
    fixture.refuses(run, &["stream[video].crane_gateway", "remove one"]);
    write("centre_ring = true\ncentre_user = 'desk'\ncrane_gateway = '127.0.0.1:7300'");
    fixture.run(run);
    let peers =
        config::from_toml::<EndpointFile>(&fixture.read("out/centres/north/a.toml")).unwrap().peers;
    let streams = Vec::from_iter(
        peers.iter().flat_map(|it| &it.receive).map(|it| (it.ring, it.user.as_deref(), it.gateway)),
    );
    assert_eq!(streams, [(true, Some("desk"), None); 2]);
}

#[test]
fn the_restart_of_a_stream_that_a_reload_has_replaced_leaves_its_successor_alone() {
    let pair = Pair::new(&[("video", ""), ("chat", "")]);
    let (socket, bell) = (socket::open().unwrap(), Bell::create().unwrap().1);
    rustix::net::connect(&socket, &SocketAddrUnix::new(pair.socket(CONSOLE)).unwrap()).unwrap();
    let ask = |request, files: &[_]| {
        socket::send(&socket, &request, files).unwrap();
        socket::recv::<Reply>(&socket).unwrap().0
    };
    let attaches = || {
        let stream =
            ListedStream { name: "video".into(), sends: true, deadline_ns: 20_000_000_000 };
        matches!(
            ask(Request::Attach { peer: "peer".into(), stream, slot: 1 }, &[]),
            Reply::Attached
        )
    };
    ask(Request::Hello { version: socket::VERSION, takes_any_size: false }, &[bell.as_fd()]);
    pair.sender("video").1.stream().close();
    assert!(attaches());

    // With no answer from the crane, the old stream goes on closing.
    pair.crane.signal(rustix::process::Signal::STOP);
    pair.rewrite(CONSOLE, &[("video", "user = 4242"), ("chat", "")]);
    pair.console.reload().unwrap();
    ask(serde_json::from_str(r#"{"detach": {"slot": 1, "restart": true}}"#).unwrap(), &[]);
    pair.crane.signal(rustix::process::Signal::CONT);
    assert!(!attaches(), "the old settings are back");
}
