//! Good files resolve to what they say; each likely mistake gets its key and its remedy.

use std::io;
use std::net::SocketAddr;

use hawser_proto::{
    Policy, PoolSecret, PrivateKey, Rate, Recode, Role, Route, TimeDelta, TokenClaims,
};

use super::text::Text;
use super::*;

/// 2027-01-15.
const NOW: u64 = 1_800_000_000;
const DAY: u64 = 24 * 3600;

/// Has one key file and two DNS names.
struct TestHost;

impl Host for TestHost {
    fn read(&self, file: &Path) -> io::Result<Zeroizing<String>> {
        match file.to_str() {
            Some("our.key") => Ok(Zeroizing::new(key(1).reveal() + "\n")),
            Some("empty") => Ok(Zeroizing::default()),
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }

    fn look_up(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        match name {
            "both.example:7300" => Ok(vec![address("[fd00::2]:7300"), address("10.0.0.2:7300")]),
            "six.example:7300" => Ok(vec![address("[fd00::6]:7300")]),
            _ => Err(io::Error::other("no such name")),
        }
    }

    fn unix_seconds(&self) -> u64 {
        NOW
    }
}

fn address(text: &str) -> SocketAddr {
    text.parse().unwrap()
}

fn millis(count: u64) -> TimeDelta {
    TimeDelta::from_millis(count)
}

fn key(byte: u8) -> PrivateKey {
    PrivateKey::from_bytes([byte; 32])
}

fn pool_secret() -> PoolSecret {
    PoolSecret::from_bytes([9; 32])
}

const CLAIMS: TokenClaims = TokenClaims {
    console: hawser_proto::Console::FIRST,
    connection: ConnectionId(7),
    role: Role::Initiator,
    rate: Rate(45_000_000),
    expires: 100 * NOW,
    drive: None,
};

fn token(claims: TokenClaims) -> String {
    pool_secret().issue(claims).reveal()
}

fn endpoint_text() -> String {
    let (key, peer, token) = (key(4).reveal(), key(2).public(), token(CLAIMS));
    format!(
        r#"key = {{ file = "our.key" }}
threads = 2
[pool.fibre]
relays = ["10.0.0.1:7300", {{ name = "second", address = "both.example:7300" }}]

[[peer]]
name = "centre"
role = "initiator"
id = 7
key = "{key}"
public_key = "{peer}"
keep_alive = "100ms"

[[peer.send]]
name = "video"
deadline = "80ms"
priority = "low"
policy = "lean"
budget = 2.5
gateway = "127.0.0.1:7000"

[[peer.path]]
name = "fibre"
rate = "45Mbit/s"
min_delay = "7.5ms"
pool = "fibre"
token = "{token}"
dscp = 46

[[peer.path]]
name = "5g"
rate = "1.5Mbit/s"
mtu = 1280
min_delay = "25ms"
min_delay_back = "20ms"
connect = "six.example:7300"

[[peer]]
name = "cab"
role = "responder"
id = 8
public_key = "{peer}"

[[peer.receive]]
name = "commands"
gateway = "127.0.0.1:7001"
framed = true

[[peer.path]]
name = "direct"
rate = "500kbit/s"
listen = "0.0.0.0:7002"
"#
    )
}

fn relay_text() -> String {
    let secret = pool_secret().reveal();
    format!("listen = \"[::]:7300\"\nsecrets = [\"{secret}\"]\nrecode = {{ all = 64 }}\n")
}

fn edited(text: String, from: &str, to: &str) -> String {
    assert!(text.contains(from), "the file has no `{from}`");
    text.replacen(from, to, 1)
}

fn endpoint(text: &str) -> EndpointSettings {
    from_toml::<EndpointFile>(text).unwrap().resolve(&TestHost).unwrap()
}

/// Each case replaces some text, and gives the key at fault and some words of the complaint.
fn assert_refused(text: fn() -> String, cases: &[(&str, &str, &str, &str)]) {
    for (from, to, key, words) in cases {
        let error = Settings::parse(&edited(text(), from, to), &TestHost).expect_err(to);
        assert_eq!(error.key(), *key, "{error}");
        assert!(error.to_string().contains(words), "{error}");
    }
}

#[test]
fn the_keys_of_a_direct_drive_are_refused_where_they_can_have_no_effect() {
    let with = |from: &'static str, key: &str| (from, format!("{from}\n{key}"));
    for ((from, to), key, words) in [
        (with("id = 7", "drive = ['film']"), "peer[centre].drive", "`film` is in neither"),
        (with("id = 7", "drive = ['video']"), "peer[centre].drive", "is the responder"),
        (with("id = 8", "drive = ['commands']"), "peer[cab].drive", "through relays"),
        (("id = 8", "id = 65536\ndrive = ['commands']".into()), "peer[cab].drive", "under 65536"),
        (with("id = 7", "direct = true"), "peer[centre].direct", "switched = \"desk\""),
        (with("id = 7", "token_version = 1"), "peer[centre].token_version", "direct = true"),
        (
            with("threads = 2", "drive.path = [{ name = 'fibre', pool = 'fibre' }]"),
            "drive",
            "for a desk",
        ),
    ] {
        assert_refused(endpoint_text, &[(from, &to, key, words)]);
    }
}

#[test]
fn an_endpoint_resolves_to_what_its_file_says() {
    let settings = endpoint(&endpoint_text());
    assert_eq!(settings.warnings, []);
    let [centre, cab] = &settings.peers[..] else { panic!("{settings:?}") };
    let ([video], [commands]) = (&centre.streams[..], &cab.streams[..]) else { panic!() };

    assert_eq!((centre.config.role, centre.config.keep_alive), (Role::Initiator, millis(100)));
    assert_eq!((video.direction, video.deadline), (Direction::Send, millis(80)));
    assert_eq!(video.priority, Priority::Low);
    assert_eq!((video.redundancy.policy, video.redundancy.budget), (Some(Policy::Lean), Some(2.5)));
    let [fibre, radio] = &centre.config.paths[..] else { panic!("{centre:?}") };
    assert_eq!((fibre.mtu, fibre.min_delay_back), (DEFAULT_MTU, TimeDelta::from_micros(7_500)));
    assert_eq!((radio.rate, radio.min_delay_back), (Rate(1_500_000), millis(20)));
    let Route::Relays { pool, .. } = &fibre.route else { panic!("{fibre:?}") };
    let pool: Vec<_> = pool.iter().map(|relay| (&*relay.name, relay.address)).collect();
    let (first, second) = (address("10.0.0.1:7300"), address("10.0.0.2:7300"));
    assert_eq!(pool, [("10.0.0.1:7300", first), ("second", second)]);
    let sockets: Vec<_> = centre.sockets.iter().map(|socket| (socket.bind, socket.dscp)).collect();
    assert_eq!(sockets, [(address("0.0.0.0:0"), Some(46)), (address("[::]:0"), None)]);

    assert_eq!(centre.config.key.public(), key(4).public());
    assert_eq!(cab.config.key.public(), key(1).public());
    assert_eq!(cab.config.keep_alive, DIRECT_KEEP_ALIVE);
    assert_eq!(cab.sockets[0].bind, address("0.0.0.0:7002"));
    assert_eq!((commands.direction, commands.deadline), (Direction::Receive, DEFAULT_DEADLINE));
    let gateway = GatewaySettings {
        address: address("127.0.0.1:7001"),
        framed: true,
        frame_id: 8,
        two_way: None,
        max_clients: None,
    };
    assert_eq!(commands.gateway, Some(gateway));
}

#[test]
fn a_path_with_no_rate_has_its_tokens_or_the_default() {
    let text = endpoint_text();
    let lines =
        Vec::from_iter(text.lines().filter(|line| !line.trim_start().starts_with("rate =")));
    let paths = endpoint(&lines.join("\n")).peers.remove(0).config.paths;
    assert_eq!([paths[0].rate, paths[1].rate], [CLAIMS.rate, Rate(100_000_000)]);
}

#[test]
fn files_are_written_back_with_every_key_and_value() {
    let table = |text: &str| text.parse::<toml::Table>().unwrap();
    let text = edited(endpoint_text(), "[pool.fibre]", "[pool.\"a.b\"]\nrelays = []\n[pool.fibre]");
    let file = from_toml::<EndpointFile>(&text).unwrap();
    assert_eq!(table(&to_toml(&file).unwrap()), table(&text));
    assert_eq!(table(&file.to_toml().unwrap()), table(&text));
    let text = relay_text();
    assert_eq!(table(&to_toml(&from_toml::<RelayFile>(&text).unwrap()).unwrap()), table(&text));
}

#[test]
fn a_crane_with_six_streams_and_three_pools_takes_at_most_50_lines() {
    let mut peer = PeerEntry::new("centre", Role::Initiator, 7, key(2).public());
    let mut file = EndpointFile { key: Some(Secret::File("our.key".into())), ..Default::default() };
    let gateway = |port: u16| Some(SocketAddr::from(([127, 0, 0, 1], port)));
    for (port, name) in (7000..).zip(["hook", "boom", "cab", "status"]) {
        let (gateway, priority) = (gateway(port), Some(Priority::Low));
        peer.send.push(SendEntry { gateway, priority, ..SendEntry::new(name) });
    }
    for (port, name) in (7010..).zip(["commands", "audio"]) {
        let (gateway, deadline) = (gateway(port), Some(millis(70)));
        peer.receive.push(ReceiveEntry { gateway, deadline, ..ReceiveEntry::new(name) });
    }
    for (name, relay) in [("fibre", 1), ("mobile", 2), ("microwave", 3)] {
        let relays = vec![format!("10.0.0.{relay}:7300").as_str().into()];
        file.pools.insert(name.into(), PoolEntry { relays });
        peer.paths.push(PathEntry {
            min_delay: Some(millis(8)),
            pool: Some(name.into()),
            token: Some(Secret::Inline(pool_secret().issue(CLAIMS))),
            ..PathEntry::new(name, CLAIMS.rate)
        });
    }
    file.peers.push(peer);

    let text = file.to_toml().unwrap();
    assert!(text.lines().count() <= 50, "{text}");
    let settings = endpoint(&text);
    assert_eq!((settings.peers[0].streams.len(), settings.peers[0].sockets.len()), (6, 3));
    assert_eq!((settings.require_gateways(), settings.warnings), (Ok(()), Vec::new()));
}

#[test]
fn usual_spellings_give_the_same_settings() {
    let clean = edited(endpoint_text(), "budget = 2.5", "budget = 2.5\ntarget_miss = 0.0007");
    for (from, to) in [
        ("\"initiator\"", "\"Initiator\""),
        ("\"lean\"", "\"LEAN\""),
        ("45Mbit/s", "45 Mbps"),
        ("dscp = 46", "dscp = \"ef\""),
        ("0.0007", "\"0.07 %\""),
        ("1280", "\"1280\""),
        ("10.0.0.1:7300", "10.0.0.1:7300 "),
        ("six.example:7300", " six.example:7300\t"),
        ("[[peer.send]]", "[peer.send]"),
    ] {
        assert_eq!(endpoint(&edited(clean.clone(), from, to)).peers, endpoint(&clean).peers);
    }
}

#[test]
fn a_builder_gives_what_the_same_file_gives() {
    let text = edited(endpoint_text(), "gateway = \"127.0.0.1:7000\"", "");
    let text = text.replace("both.example", "10.0.0.2").replace("six.example", "[fd00::6]");
    let fibre = PathBuilder::relays("fibre", ["10.0.0.1:7300"], pool_secret().issue(CLAIMS));
    let fibre = fibre.named_relay("second", "10.0.0.2:7300");
    let radio = PathBuilder::connect("5g", "[fd00::6]:7300").rate(1_500_000).mtu(1280);
    let video = StreamBuilder::send("video").deadline(millis(80).into()).priority(Priority::Low);
    let built = PeerBuilder::new("centre", Role::Initiator, 7, &key(4), key(2).public())
        .keep_alive(millis(100).into())
        .path(fibre.min_delay(TimeDelta::from_micros(7_500).into()).dscp(46))
        .path(radio.min_delay(millis(25).into()).min_delay_back(millis(20).into()))
        .stream(video.policy(Policy::Lean).budget(2.5));
    assert_eq!(built.build().as_ref(), Ok(&endpoint(&text).peers[0]));
}

#[test]
fn a_streams_delays_and_claims_are_those_of_its_own_direction() {
    let path = |name| PathBuilder::connect(name, "10.0.0.1:7300");
    let build = |role, stream: StreamBuilder| {
        PeerBuilder::new("other", role, 7, &key(1), key(2).public())
            .path(path("one").min_delay_back(millis(50).into()))
            .path(path("two").min_delay_back(millis(50).into()))
            .stream(stream)
            .build_with_warnings()
    };
    for (role, forward, back) in [
        (Role::Initiator, StreamBuilder::send("s"), StreamBuilder::receive("s")),
        (Role::Responder, StreamBuilder::receive("s"), StreamBuilder::send("s")),
    ] {
        assert_eq!(build(role, forward.deadline(millis(40).into())).unwrap().1, []);
        let (_, warnings) = build(role, back.clone()).unwrap();
        assert_eq!(
            Vec::from_iter(warnings.iter().map(ConfigError::key)),
            ["peer[other].path.min_delay"]
        );
        assert!(
            build(role, back.deadline(millis(40).into())).unwrap_err().key().ends_with("deadline")
        );
    }
}

#[test]
fn rates_and_durations_read_back_exactly() {
    for n in [1, 999, 1_001, 45_000_000, 1_234_567_891, 999_999_999_999_999] {
        assert_eq!(Rate::from_text(&Rate(n).to_text()), Some(Rate(n)));
        assert_eq!(
            TimeDelta::from_text(&TimeDelta::from_nanos(n).to_text()),
            Some(TimeDelta::from_nanos(n))
        );
    }
    for text in ["45", "45MB/s", "0Mbit/s", "-1Mbit/s", "NaNbit/s", "infGbit/s"] {
        assert_eq!(Rate::from_text(text), None, "{text}");
    }
}

#[test]
fn a_relay_resolves_with_no_disk_and_no_dns() {
    let Ok(Settings::Relay(relay)) = Settings::parse(&relay_text(), &Isolated::default()) else {
        panic!("not taken for a relay's file");
    };
    assert_eq!(relay.config.recode, Recode::All { window: 64 });
    assert_eq!(relay.config.max_connections, DEFAULT_MAX_CONNECTIONS);
    assert_eq!(relay.config.secrets[0].reveal(), pool_secret().reveal());
}

#[test]
fn a_bad_value_is_named_with_its_line() {
    assert_refused(
        endpoint_text,
        &[
            ("deadline", "dedline", "peer[0].send[0].dedline", "line 16: "),
            ("deadline", "dedline", "peer[0].send[0].dedline", "`deadline`"),
            ("\"80ms\"", "80", "peer[0].send[0].deadline", "such as \"60ms\""),
            (
                "\"low\"",
                "\"urgent\"",
                "peer[0].send[0].priority",
                "\"high\", \"normal\" or \"low\"",
            ),
            ("45Mbit/s", "45MBps", "peer[0].path[0].rate", "such as \"45Mbit/s\""),
            ("\"initiator\"", "\"sender\"", "peer[0].role", "\"initiator\" or \"responder\""),
            ("id = 8\n", "", "peer[1]", "missing field `id`"),
            ("127.0.0.1:7000", "7000", "peer[0].send[0].gateway", "an address and a port"),
            ("framed = true", "budget = 2", "peer[1].receive[0].budget", "unknown field"),
            ("budget = 2.5", "framed = true", "peer[0].send[0].framed", "unknown field"),
            ("threads = 2", "threads = 0", "threads", "from 1"),
            ("id = 7", "id = ", "", "line 9: "),
        ],
    );
    assert_refused(
        relay_text,
        &[
            ("listen = \"[::]:7300\"", "", "", "missing field `listen`"),
            ("all = 64", "all = 0", "recode.all", "use 1 to"),
            (&format!("\"{}\"", pool_secret().reveal()), "", "secrets", "hawser keygen --pool"),
        ],
    );
}

#[test]
fn peers_and_streams_that_cannot_work_are_refused() {
    let (ours, theirs) = (key(4).public().to_string(), key(2).public().to_string());
    let also = |streams: &str| format!("{streams}[[peer.path]]");
    let twin = also("[[peer.receive]]\nname = \"video\"\n");
    let too_many = (0..MAX_STREAMS).map(|index| format!("[[peer.send]]\nname = \"s{index}\"\n"));
    assert_refused(
        endpoint_text,
        &[
            ("threads = 2", "threads = 5000", "threads", "at most 256"),
            ("100ms", "10ms", "peer[centre].keep_alive", "use 20ms to 5s"),
            ("100ms", "6s", "peer[centre].keep_alive", "use 20ms to 5s"),
            ("80ms", "60000s", "peer[centre].send[video].deadline", "at most 60s"),
            ("80ms", "7ms", "peer[centre].send[video].deadline", "raise it"),
            (&theirs, &ours, "peer[centre].public_key", "give the other end's"),
            ("\"cab\"", "\"centre\"", "peer[centre].name", "rename one"),
            ("\"cab\"", "\"a b\"", "peer[a b].name", "letters, digits"),
            ("\"commands\"", "\"a b\"", "peer[cab].receive[a b].name", "letters, digits"),
            (&also(""), &twin, "peer[centre].receive[video].name", "rename one"),
            (&also(""), &also(&String::from_iter(too_many)), "peer[centre].send", "at most 32"),
            ("\"responder\"\nid = 8", "\"initiator\"\nid = 7", "peer[cab].id", "`centre`"),
            (":7002", ":7000", "peer[cab].path[direct].listen", "`peer[centre].send[video]`"),
            (":7002", ":7000", "peer[cab].path[direct].listen", "another port"),
            ("budget = 2.5", "budget = nan", "peer[centre].send[video].budget", "at least 1"),
            ("budget = 2.5", "target_miss = 99.9", "peer[centre].send[video].target_miss", "0.001"),
            (":7001", ":0", "peer[cab].receive[commands].gateway", "port 0"),
            ("key = { file = \"our.key\" }", "", "peer[cab].key", "at the top"),
            ("our.key", "gone.key", "key", "cannot read gone.key"),
            ("our.key", "empty", "key", "hawser keygen"),
        ],
    );
}

#[test]
fn paths_that_cannot_work_are_refused() {
    assert_refused(
        endpoint_text,
        &[
            ("1280", "100", "peer[centre].path[5g].mtu", "use 576 to 9000"),
            ("dscp = 46", "dscp = 184", "peer[centre].path[fibre].dscp", "0 to 63"),
            ("\"5g\"", "\"fibre\"", "peer[centre].path[fibre].name", "rename one"),
            ("pool = \"fibre\"", "pool = \"x\"", "peer[centre].path[fibre].pool", "[pool.x]"),
            ("pool = \"fibre\"", "", "peer[centre].path[fibre].relays", "exactly one of"),
            ("pool = \"fibre\"", "relays = []", "peer[centre].path[fibre].relays", "empty"),
            ("pool = \"fibre\"", "connect = \"a:1\"", "peer[centre].path[fibre].token", "remove"),
            ("dscp = 46", "bind = \"fd00::9\"", "pool[fibre].relays", "all IPv4"),
            ("both.example", "[fd00::1]", "pool[fibre].relays", "all IPv4 or all IPv6"),
            ("both.example", "10.0.0.1", "pool[fibre].relays", "list a relay once"),
            ("10.0.0.1:7300", "10.0.0.1", "pool[fibre].relays", "has no port"),
        ],
    );
}

#[test]
fn a_token_must_fit_its_end() {
    let good = token(CLAIMS);
    for (claims, words) in [
        (TokenClaims { connection: ConnectionId(8), ..CLAIMS }, "for connection 8, not 7"),
        (TokenClaims { role: Role::Responder, ..CLAIMS }, "the responder's"),
        (TokenClaims { rate: Rate(40_000_000), ..CLAIMS }, "allows 40Mbit/s"),
        (TokenClaims { rate: Rate(1), ..CLAIMS }, "--id 7 --role initiator --rate 45Mbit/s"),
    ] {
        let key = "peer[centre].path[fibre].token";
        assert_refused(endpoint_text, &[(&good, &token(claims), key, words)]);
    }
}

/// A crane with two modems and one relay.
#[test]
fn paths_that_together_exceed_their_token_at_one_relay_draw_a_warning() {
    let warnings = |relay: &str, claims, fibre_rate: &str| {
        let route = format!("relays = [{relay}]\ntoken = \"{}\"", token(claims));
        let text = edited(endpoint_text(), "connect = \"six.example:7300\"", &route);
        endpoint(&edited(text, "rate = \"45Mbit/s\"\n", fibre_rate)).warnings
    };
    let ([same, other], own_token) =
        (["'10.0.0.1:7300'", "'10.0.0.9:7300'"], TokenClaims { rate: Rate(2_000_000), ..CLAIMS });
    let [warning] = &warnings(same, CLAIMS, "")[..] else { panic!("there is not one warning") };
    assert_eq!((warning.key(), warning.is_outage()), ("peer[centre].path[5g].token", false));
    assert!(
        ["`fibre`", "45Mbit/s", "46.5Mbit/s"].iter().all(|it| warning.to_string().contains(it))
    );
    assert_eq!(warnings(same, CLAIMS, "rate = \"43.5Mbit/s\"\n"), []);
    assert_eq!(warnings(same, own_token, ""), []);
    assert_eq!(warnings(other, CLAIMS, ""), []);
    assert_eq!(warnings("{ name = 'second', address = '10.0.0.9:7300' }", CLAIMS, "").len(), 1);
}

#[test]
fn what_still_works_only_draws_a_warning() {
    let (good, ageing) = (token(CLAIMS), token(TokenClaims { expires: NOW + DAY, ..CLAIMS }));
    for (from, to, key) in [
        (&*good, &*ageing, "peer[centre].path[fibre].token"),
        ("80ms", "20ms", "peer[centre].path[5g].min_delay"),
    ] {
        let warnings = endpoint(&edited(endpoint_text(), from, to)).warnings;
        assert_eq!(warnings.iter().map(ConfigError::key).collect::<Vec<_>>(), [key]);
        assert!(!warnings[0].is_outage());
    }
}

#[test]
fn what_is_out_of_service_today_is_an_outage_and_spoils_nothing_else() {
    let (good, expired) = (token(CLAIMS), token(TokenClaims { expires: NOW, ..CLAIMS }));
    let whole = endpoint(&endpoint_text());
    for (from, to, key, words) in [
        (&*good, &*expired, "peer[centre].path[fibre].token", "expired at 2027-01-15"),
        (
            &good,
            &expired,
            "peer[centre].path[fibre].token",
            "--id 7 --role initiator --rate 45Mbit/s",
        ),
        ("both.example", "retired.example", "pool[fibre].relays", "cannot look up"),
        ("10.0.0.1", "10.0.0.2", "pool[fibre].relays", "both at 10.0.0.2:7300"),
        ("six.example", "gone.example", "peer[centre].path[5g].connect", "cannot look up"),
        ("mtu = 1280", "bind = \"10.0.0.9\"", "peer[centre].path[5g].connect", "all IPv4"),
    ] {
        let settings = endpoint(&edited(endpoint_text(), from, to));
        let [outage] = &settings.warnings[..] else { panic!("{:?}", settings.warnings) };
        assert!(outage.is_outage() && outage.to_string().contains(words), "{outage}");
        assert_eq!(outage.key(), key);
        let paths = settings.peers[0].config.paths.iter().zip(&whole.peers[0].config.paths);
        assert_eq!(paths.filter(|(path, whole)| path == whole).count(), 1, "{outage}");
        assert_eq!(settings.peers[1], whole.peers[1]);
    }
}

#[test]
fn receive_streams_share_a_gateway_only_if_their_frames_tell_them_apart() {
    let mut file = from_toml::<EndpointFile>(&endpoint_text()).unwrap();
    let fault = |file: &EndpointFile| file.resolve(&TestHost).unwrap_err().key().to_owned();
    let mut third = PeerEntry { name: "third".into(), id: 9, ..file.peers[1].clone() };
    third.paths[0].listen = Some(address("0.0.0.0:7003"));
    let audio = ReceiveEntry { name: "audio".into(), ..third.receive[0].clone() };
    file.peers.push(third);
    file.resolve(&TestHost).unwrap();
    file.peers[2].receive.push(audio);
    assert_eq!(fault(&file), "peer[third].receive[audio].frame_id");
    file.peers[2].receive[1].frame_id = Some(10);
    file.resolve(&TestHost).unwrap();
    file.peers[1].receive[0].framed = false;
    assert_eq!(fault(&file), "peer[third].receive[commands].gateway");
}

#[test]
fn a_secret_in_the_wrong_place_is_never_shown() {
    let secret = key(3).reveal();
    for text in [endpoint_text(), relay_text()] {
        let mut refusals = 0;
        for line in text.lines().filter(|line| line.contains(" = ")) {
            let (key, _) = line.split_once(" = ").unwrap();
            for wrong in [
                format!("{key} = \"{secret}\""),
                format!("{key} = [\"{secret}\"]"),
                format!("{key} = {{ file = \"{secret}\" }}"),
                format!("{key} = {secret}"),
                format!("\"{secret}\" = 1"),
            ] {
                if let Err(error) = Settings::parse(&text.replacen(line, &wrong, 1), &TestHost) {
                    assert!(!format!("{error} {error:?}").contains(&secret[..8]), "{error}");
                    refusals += 1;
                }
            }
        }
        assert!(refusals >= 10);
    }
}

#[test]
fn debug_output_does_not_depend_on_the_secrets() {
    let debug = |text: &str| format!("{:?}", Settings::parse(text, &TestHost).unwrap());
    let other = PoolSecret::from_bytes([10; 32]);
    let relay = edited(relay_text(), &pool_secret().reveal(), &other.reveal());
    assert_eq!(debug(&relay), debug(&relay_text()));
    let endpoint = edited(endpoint_text(), &key(4).reveal(), &key(3).reveal());
    let endpoint = edited(endpoint, &token(CLAIMS), &other.issue(CLAIMS).reveal());
    assert_eq!(debug(&endpoint), debug(&endpoint_text()));
}

#[test]
fn no_value_however_extreme_causes_a_panic_or_a_message_with_a_rust_type() {
    let values = [
        "0",
        "-1",
        "9223372036854775807",
        "inf",
        "[]",
        "{}",
        "\"\"",
        "\"é:1\"",
        "\"0s\"",
        "\"584942417355years\"",
        "\"18446744073709551615s 1000000000ns\"",
        "\"1e308Gbit/s\"",
        "1970-01-01",
        "true",
        "[[1]]",
        "{ file = 1.5 }",
        "{ all = true }",
        "[{ address = true }]",
    ];
    for text in [endpoint_text(), relay_text()] {
        for (line, (key, _)) in text.lines().filter_map(|l| Some((l, l.split_once(" = ")?))) {
            for value in values {
                let text = text.replacen(line, &format!("{key} = {value}"), 1);
                if let Err(error) = Settings::parse(&text, &TestHost) {
                    assert_ne!(error.key(), "", "{key} = {value}: {error}");
                    let of_rust = "u8 u16 u32 u64 usize i64 f64 struct enum variant map sequence";
                    let is_of_rust = |word| of_rust.split(' ').any(|it| it == word);
                    let message = error.to_string();
                    assert!(!message.split([' ', ',']).any(is_of_rust), "{message}");
                }
            }
        }
    }
}

#[test]
fn a_host_is_warned_of_if_its_peers_rates_take_over_half_of_its_threads() {
    let mut settings = endpoint(&endpoint_text());
    let mut peer = settings.peers.swap_remove(0);
    peer.config.paths.truncate(2);
    peer.config.paths.iter_mut().for_each(|it| it.rate = Rate(50_000_000));
    settings.peers = vec![peer; 100];
    let mut is_warned = |threads, cores| {
        settings.threads = std::num::NonZeroUsize::new(threads);
        settings.capacity_warning(cores).inspect(|it| assert_eq!(it.key(), "threads")).is_some()
    };
    assert!(is_warned(2, None) && is_warned(0, Some(2)) && is_warned(8, Some(2)));
    assert!(!(is_warned(3, None) || is_warned(0, Some(3)) || is_warned(0, None)));
}
