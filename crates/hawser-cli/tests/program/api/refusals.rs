//! Requests that are bad, slow, too large, too many, or from the wrong place.

use std::io::{Read, Write};
use std::net::TcpStream;

use hawser_testkit::{TIMEOUT, eventually};

use super::{CRANE, NORTH, Port, SOUTH, output};

/// The first process has the default address of the metrics.
const METRICS: u16 = 9740;

fn answer_to(port: u16, request: &[u8]) -> String {
    let (mut socket, mut answer) =
        (TcpStream::connect(("127.0.0.1", port)).unwrap(), String::new());
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.write_all(request).unwrap();
    socket.read_to_string(&mut answer).unwrap();
    answer
}

#[test]
fn a_bad_request_is_refused_with_its_cause_and_changes_nothing() {
    let Some(port) = Port::new() else { return };
    let _services = port.start();
    let take = format!("POST {CRANE}/take");
    let many = serde_json::json!({ "cranes": vec!["crane-17"; 17] }).to_string();
    let long = serde_json::json!({ "operator": "x".repeat(201) }).to_string();
    for (request, body, cause) in [
        (&*take, r#"{"if_fre": true}"#, "unknown field `if_fre`"),
        (&take, r#"{"if_free": "yes"}"#, "expected a boolean"),
        (&take, r#"{"if_free": true"#, "EOF"),
        (&take, "if_free=true", "not a JSON object"),
        (&take, "[]", "not a JSON object"),
        (&take, r#"{"cranes": ["crane-17"]}"#, "the path names the crane"),
        (&take, &long, "200 characters"),
        (&format!("{take}?if_free=true"), "", "use its body"),
        ("POST /v1/take", "{}", "needs `cranes`"),
        ("POST /v1/take", &many, "at most 16"),
        ("POST /v1/cranes/a%20b/take", "", "not a name"),
        ("GET /v1/cranes/%ff", "", "UTF-8"),
        ("GET /v1/cranes?limit=-1", "", "limit"),
        ("GET /metrics?peers=many", "", "peers"),
        ("GET /v1/events?event=controler", "", "`controller`"),
    ] {
        let ask = if body.is_empty() { Port::ask_as_is } else { Port::ask };
        let (status, answer) = ask(&port, "tos", NORTH, request, body);
        assert!(
            status / 100 == 4 && answer["message"].as_str().unwrap().contains(cause),
            "{answer}"
        );
    }

    port.0.write("large", &" ".repeat(3 << 20));
    for (options, cause) in [
        (&["-H", "Origin: https://example.com", "-d", "{}"][..], "web page"),
        (&["--data-binary", "@large"], "1 MiB"),
        (
            &["--data-binary", "@large", "-H", "Expect:", "-H", "Transfer-Encoding: chunked"],
            "1 MiB",
        ),
        (&["-d", "{", "-H", "Content-Length: 9"], "within 5s"),
        (&[], "has no GET"),
    ] {
        let answer = output(port.curl("tos", NORTH, &format!("{CRANE}/take")).args(options));
        assert!(answer.contains(cause), "{options:?}: {answer}");
    }
    assert_eq!(port.state(SOUTH), "waiting null");
}

#[test]
fn with_no_certificate_the_cranes_can_be_read_and_nothing_can_be_changed() {
    let Some(port) = Port::new() else { return };
    let _north = port.0.start("endpoint north.toml");
    let ask =
        |port, request: &str| answer_to(port, format!("{request} HTTP/1.1\r\n\r\n").as_bytes());
    assert!(ask(METRICS, "GET /v1/cranes").contains(r#""name":"crane-17""#));
    for request in [
        &format!("POST {CRANE}/take"),
        "POST /v1/release",
        "PUT /v1/drain",
        "POST /v1/reload",
        "GET /v1/events",
    ] {
        assert!(ask(METRICS, request).starts_with("HTTP/1.1 403"), "{request}");
        assert!(ask(NORTH, request).contains("use https://"), "{request}");
    }
    let mut curl = std::process::Command::new("curl");
    let anonymous =
        curl.args(["-k", "--noproxy", "*", "https://127.0.0.1:9743/status"]).output().unwrap();
    assert!(!anonymous.status.success() && anonymous.stdout.is_empty(), "{anonymous:?}");

    let long = format!("GET /status HTTP/1.1\r\nX: {}\r\n\r\n", "x".repeat(40_000));
    for (request, status) in [(long.as_bytes(), 431), (b"\xff\0\r\n\r\n", 400), (b"GET /sta", 408)]
    {
        assert!(answer_to(METRICS, request).starts_with(&format!("HTTP/1.1 {status}")), "{status}");
    }
}

#[test]
fn neither_idle_connections_nor_streams_of_events_keep_out_a_take() {
    let Some(port) = Port::new() else { return };
    let _services = port.start();
    let streams = Vec::from_iter((0..32).map(|_| port.events("prometheus", NORTH, "")));
    assert_eq!(port.outcome("prometheus", NORTH, "GET /v1/events", ""), "unavailable");
    let _idle = Vec::from_iter((0..400).map(|_| TcpStream::connect(("127.0.0.1", NORTH)).unwrap()));
    assert_eq!(port.outcome("tos", NORTH, &format!("POST {CRANE}/take"), ""), "ok");
    for mut stream in streams {
        assert!(stream.any(|it| matches!(it, hawser_daemon::log::Event::Command(_))));
    }
    eventually("their places are free again", || {
        let mut curl = port.curl("prometheus", NORTH, "/v1/events");
        curl.args(["--max-time", "1"]).output().unwrap().stdout.starts_with(b":")
    });
}

#[test]
fn a_stream_of_events_gets_the_place_of_one_whose_client_has_gone() {
    let Some(port) = Port::new() else { return };
    let _services = port.start();
    drop(Vec::from_iter((0..32).map(|_| port.events("prometheus", NORTH, "?event=command"))));
    let mut stream = port.events("prometheus", NORTH, "?event=command");
    port.outcome("prometheus", NORTH, "POST /v1/reload", "");
    assert!(matches!(stream.next(), Some(hawser_daemon::log::Event::Command(_))));
}

/// The service is paused while they connect, so that they all wait ahead of the client.
#[test]
fn a_client_does_not_wait_for_the_handshakes_of_another_address() {
    const FLOOD: usize = 800;
    let Some(port) = Port::new() else { return };
    let services = port.start();
    let listener = std::net::TcpListener::bind("127.0.0.1:9750").unwrap();
    let curl = super::Program(port.curl("stranger", 9750, "/").spawn().unwrap());
    let mut hello = [0; 4_096];
    let len = listener.accept().unwrap().0.read(&mut hello).unwrap();
    drop(curl);

    hawser_io::raise_file_limit().unwrap();
    super::pause(&services[1]);
    let flood = [(); FLOOD].map(|()| {
        let address = |host, port| std::net::SocketAddr::from(([127, 0, 0, host], port)).into();
        let socket =
            socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.bind(&address(2, 0)).and_then(|()| socket.connect(&address(1, NORTH))).unwrap();
        socket.send(&hello[..len]).and_then(|_| socket.set_nonblocking(true)).unwrap();
        TcpStream::from(socket)
    });
    let mut client = TcpStream::connect(("127.0.0.1", NORTH)).unwrap();
    client.write_all(&hello[..len]).unwrap();
    client.set_read_timeout(Some(TIMEOUT)).unwrap();
    services[1].signal(super::Signal::CONT);
    client.read_exact(&mut [0]).unwrap();
    let answered = flood.iter().filter(|it| it.peek(&mut [0]).is_ok_and(|len| len > 0)).count();
    assert!(answered < FLOOD * 3 / 4, "it has waited for {answered}");
}
