//! Good files resolve to what they say; each likely mistake gets its key and its remedy.

use std::io;
use std::net::SocketAddr;

use hawser_proto::{
    Policy, PoolSecret, PrivateKey, Rate, Recode, Role, Route, StreamId, TimeDelta, TokenClaims,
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
            "both.example:7400" => Ok(vec![address("[fd00::2]:7400"), address("10.0.0.2:7400")]),
            "six.example:7400" => Ok(vec![address("[fd00::6]:7400")]),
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

fn key(byte: u8) -> PrivateKey {
    PrivateKey::from_bytes([byte; 32])
}

fn pool_secret() -> PoolSecret {
    PoolSecret::from_bytes([9; 32])
}

const CLAIMS: TokenClaims = TokenClaims {
    stream: StreamId(7),
    role: Role::Sender,
    rate: Rate(45_000_000),
    expires: 2 * NOW,
};

fn token(claims: TokenClaims) -> String {
    pool_secret().issue(claims).reveal()
}

fn endpoint_text() -> String {
    let (key, peer, token) = (key(1).reveal(), key(2).public(), token(CLAIMS));
    format!(
        r#"threads = 2
[pool.fibre]
relays = ["10.0.0.1:7400", {{ name = "second", address = "both.example:7400" }}]

[[stream]]
name = "video"
role = "sender"
id = 7
key = "{key}"
peer = "{peer}"
deadline = "80ms"
policy = "lean"
budget = 2.5
gateway = "127.0.0.1:7000"

[[stream.path]]
name = "fibre"
rate = "45Mbit/s"
min_delay = "7.5ms"
pool = "fibre"
token = "{token}"
dscp = 46

[[stream.path]]
name = "5g"
rate = "1.5Mbit/s"
mtu = 1280
min_delay = "25ms"
min_delay_back = "20ms"
connect = "six.example:7400"

[[stream]]
name = "commands"
role = "receiver"
id = 8
key = {{ file = "our.key" }}
peer = "{peer}"
gateway = "127.0.0.1:7001"
framed = true

[[stream.path]]
name = "direct"
rate = "500kbit/s"
listen = "0.0.0.0:7002"
"#
    )
}

fn relay_text() -> String {
    let secret = pool_secret().reveal();
    format!("listen = \"[::]:7400\"\nsecrets = [\"{secret}\"]\nrecode = {{ all = 64 }}\n")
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
fn an_endpoint_resolves_to_what_its_file_says() {
    let settings = endpoint(&endpoint_text());
    assert_eq!(settings.warnings, []);
    let [video, commands] = &settings.streams[..] else { panic!("{settings:?}") };

    assert_eq!((video.role, video.config.deadline), (Role::Sender, TimeDelta::from_millis(80)));
    assert_eq!((video.redundancy.policy, video.redundancy.budget), (Policy::Lean, Some(2.5)));
    let [fibre, radio] = &video.config.paths[..] else { panic!("{video:?}") };
    assert_eq!((fibre.mtu, fibre.min_delay_back), (DEFAULT_MTU, TimeDelta::from_micros(7_500)));
    assert_eq!((radio.rate, radio.min_delay_back), (Rate(1_500_000), TimeDelta::from_millis(20)));
    let Route::Relays { pool, .. } = &fibre.route else { panic!("{fibre:?}") };
    let pool: Vec<_> = pool.iter().map(|relay| (&*relay.name, relay.address)).collect();
    let (first, second) = (address("10.0.0.1:7400"), address("10.0.0.2:7400"));
    assert_eq!(pool, [("10.0.0.1:7400", first), ("second", second)]);
    let sockets: Vec<_> = video.sockets.iter().map(|socket| (socket.bind, socket.dscp)).collect();
    assert_eq!(sockets, [(address("0.0.0.0:0"), Some(46)), (address("[::]:0"), None)]);

    assert_eq!(commands.config.key.public(), key(1).public());
    assert_eq!(commands.config.deadline, DEFAULT_DEADLINE);
    assert_eq!(commands.sockets[0].bind, address("0.0.0.0:7002"));
    assert_eq!(
        commands.gateway,
        Some(GatewaySettings { address: address("127.0.0.1:7001"), framed: true })
    );
}

#[test]
fn files_are_written_back_with_every_key_and_value() {
    let table = |text: &str| text.parse::<toml::Table>().unwrap();
    let text = endpoint_text();
    assert_eq!(table(&to_toml(&from_toml::<EndpointFile>(&text).unwrap()).unwrap()), table(&text));
    let text = relay_text();
    assert_eq!(table(&to_toml(&from_toml::<RelayFile>(&text).unwrap()).unwrap()), table(&text));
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
    assert_eq!(relay.config.max_streams, DEFAULT_MAX_STREAMS);
    assert_eq!(relay.config.secrets[0].reveal(), pool_secret().reveal());
}

#[test]
fn a_bad_value_is_named_with_its_line() {
    assert_refused(
        endpoint_text,
        &[
            ("deadline", "dedline", "stream[0].dedline", "line 11: "),
            ("deadline", "dedline", "stream[0].dedline", "`deadline`"),
            ("\"80ms\"", "80", "stream[0].deadline", "such as \"60ms\""),
            ("45Mbit/s", "45Mbps", "stream[0].path[0].rate", "such as \"45Mbit/s\""),
            ("\"sender\"", "\"send\"", "stream[0].role", "\"sender\" or \"receiver\""),
            ("id = 8\n", "", "stream[1]", "missing field `id`"),
            ("127.0.0.1:7000", "7000", "stream[0].gateway", "an address and a port"),
            ("threads = 2", "threads = 0", "threads", "nonzero"),
            ("id = 7", "id = ", "", "line 8: "),
        ],
    );
    assert_refused(
        relay_text,
        &[
            ("listen = \"[::]:7400\"", "", "", "missing field `listen`"),
            ("all = 64", "all = 0", "recode.all", "use 1 to"),
            (&format!("\"{}\"", pool_secret().reveal()), "", "secrets", "hawser keygen --pool"),
        ],
    );
}

#[test]
fn streams_that_cannot_work_are_refused() {
    let (ours, theirs) = (key(1).public().to_string(), key(2).public().to_string());
    assert_refused(
        endpoint_text,
        &[
            ("threads = 2", "threads = 5000", "threads", "at most 256"),
            ("80ms", "60000s", "stream[video].deadline", "at most 60s"),
            ("80ms", "7ms", "stream[video].deadline", "raise it"),
            (&theirs, &ours, "stream[video].peer", "give the other end's"),
            ("\"commands\"", "\"video\"", "stream[video].name", "rename one"),
            ("\"commands\"", "\"a b\"", "stream[a b].name", "letters, digits"),
            ("\"receiver\"\nid = 8", "\"sender\"\nid = 7", "stream[commands].id", "`video`"),
            (":7002", ":7000", "stream[commands].path[direct].listen", "another port"),
            ("framed = true", "budget = 2", "stream[commands].budget", "the sender's file"),
            ("budget = 2.5", "framed = true", "stream[video].framed", "the receiver's file"),
            ("budget = 2.5", "budget = nan", "stream[video].budget", "at least 1"),
            ("budget = 2.5", "target_miss = 99.9", "stream[video].target_miss", "0.001"),
            (":7001", ":0", "stream[commands].gateway", "port 0"),
            ("our.key", "gone.key", "stream[commands].key", "cannot read gone.key"),
            ("our.key", "empty", "stream[commands].key", "hawser keygen"),
        ],
    );
}

#[test]
fn paths_that_cannot_work_are_refused() {
    assert_refused(
        endpoint_text,
        &[
            ("1280", "100", "stream[video].path[5g].mtu", "use 576 to 9000"),
            ("dscp = 46", "dscp = 184", "stream[video].path[fibre].dscp", "0 to 63"),
            ("\"5g\"", "\"fibre\"", "stream[video].path[fibre].name", "rename one"),
            ("pool = \"fibre\"", "pool = \"x\"", "stream[video].path[fibre].pool", "[pool.x]"),
            ("pool = \"fibre\"", "", "stream[video].path[fibre].relays", "exactly one of"),
            ("pool = \"fibre\"", "relays = []", "stream[video].path[fibre].relays", "empty"),
            ("pool = \"fibre\"", "connect = \"a:1\"", "stream[video].path[fibre].token", "remove"),
            ("dscp = 46", "bind = \"fd00::9\"", "pool[fibre].relays", "all IPv4"),
            ("both.example", "[fd00::1]", "pool[fibre].relays", "all IPv4 or all IPv6"),
            ("both.example", "10.0.0.1", "pool[fibre].relays", "list a relay once"),
            ("10.0.0.1:7400", "10.0.0.1", "pool[fibre].relays", "has no port"),
        ],
    );
}

#[test]
fn a_token_must_fit_its_end() {
    let good = token(CLAIMS);
    for (claims, words) in [
        (TokenClaims { stream: StreamId(8), ..CLAIMS }, "for stream 8, not 7"),
        (TokenClaims { role: Role::Receiver, ..CLAIMS }, "the receiver's"),
        (TokenClaims { rate: Rate(40_000_000), ..CLAIMS }, "allows 40Mbit/s"),
        (TokenClaims { rate: Rate(1), ..CLAIMS }, "--id 7 --role sender --rate 45Mbit/s"),
    ] {
        let key = "stream[video].path[fibre].token";
        assert_refused(endpoint_text, &[(&good, &token(claims), key, words)]);
    }
}

#[test]
fn what_still_works_only_draws_a_warning() {
    let (good, ageing) = (token(CLAIMS), token(TokenClaims { expires: NOW + DAY, ..CLAIMS }));
    for (from, to, key) in [
        (&*good, &*ageing, "stream[video].path[fibre].token"),
        ("80ms", "20ms", "stream[video].path[5g].min_delay"),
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
        (&*good, &*expired, "stream[video].path[fibre].token", "expired at 2027-01-15"),
        (
            &good,
            &expired,
            "stream[video].path[fibre].token",
            "--id 7 --role sender --rate 45Mbit/s",
        ),
        ("both.example", "retired.example", "pool[fibre].relays", "cannot look up"),
        ("10.0.0.1", "10.0.0.2", "pool[fibre].relays", "both at 10.0.0.2:7400"),
        ("six.example", "gone.example", "stream[video].path[5g].connect", "cannot look up"),
        ("mtu = 1280", "bind = \"10.0.0.9\"", "stream[video].path[5g].connect", "all IPv4"),
    ] {
        let settings = endpoint(&edited(endpoint_text(), from, to));
        let [outage] = &settings.warnings[..] else { panic!("{:?}", settings.warnings) };
        assert!(outage.is_outage() && outage.to_string().contains(words), "{outage}");
        assert_eq!(outage.key(), key);
        let paths = settings.streams[0].config.paths.iter().zip(&whole.streams[0].config.paths);
        assert_eq!(paths.filter(|(path, whole)| path == whole).count(), 1, "{outage}");
        assert_eq!(settings.streams[1], whole.streams[1]);
    }
}

#[test]
fn receivers_share_a_gateway_only_if_all_are_framed() {
    let mut file = from_toml::<EndpointFile>(&endpoint_text()).unwrap();
    let mut third = StreamEntry { name: "third".into(), id: 9, ..file.streams[1].clone() };
    third.paths[0].listen = Some(address("0.0.0.0:7003"));
    file.streams.push(third);
    file.resolve(&TestHost).unwrap();
    file.streams[1].framed = false;
    assert_eq!(file.resolve(&TestHost).unwrap_err().key(), "stream[third].gateway");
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
    let endpoint = edited(endpoint_text(), &key(1).reveal(), &key(3).reveal());
    let endpoint = edited(endpoint, &token(CLAIMS), &other.issue(CLAIMS).reveal());
    assert_eq!(debug(&endpoint), debug(&endpoint_text()));
}

#[test]
fn no_value_however_extreme_causes_a_panic() {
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
    ];
    for text in [endpoint_text(), relay_text()] {
        for (line, (key, _)) in text.lines().filter_map(|l| Some((l, l.split_once(" = ")?))) {
            for value in values {
                let text = text.replacen(line, &format!("{key} = {value}"), 1);
                if let Err(error) = Settings::parse(&text, &TestHost) {
                    assert_ne!(error.key(), "", "{key} = {value}: {error}");
                }
            }
        }
    }
}
