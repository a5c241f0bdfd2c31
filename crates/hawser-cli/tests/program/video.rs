//! The README's video, from ffmpeg to ffmpeg, through real gateways, relays and lossy paths.

use std::net::UdpSocket;

use hawser_testkit::eventually;
use socket2::SockRef;

use crate::lab_network::{LONG_DEADLINE, LabNetwork, readme};

const CUT_FIBRE: &str = r#"do = "cut", path = "fibre", at_s = 1"#;
/// Four seconds' worth.
const FRAMES: usize = 120;

/// The README's encoder, quiet.
fn camera() -> String {
    readme("ffmpeg -re").replacen("ffmpeg", "ffmpeg -v error", 1)
}

/// Decodes `input`, and writes a checksum of each of its first frames to `output`.
fn checksums(input: &str, output: &str) -> String {
    format!("ffmpeg -v error {input} -frames:v {FRAMES} -f framemd5 {output}")
}

/// With so long a deadline, not one frame may differ. Nothing is ever sent again on request, so it
/// is still the redundancy that must make up for the cut and for the radios' losses.
#[test]
fn every_frame_arrives_intact_while_the_fibre_is_cut() {
    let network = LabNetwork::start(readme("--forward video"), &[LONG_DEADLINE], &[CUT_FIBRE]);
    let screen = readme("ffplay").strip_prefix("ffplay -fflags nobuffer ").unwrap();
    // It goes on listening after the frames that are compared. What found nothing listening would be lost.
    let input = screen.replace("udp:", "-i udp:");
    let mut screen =
        network.spawn(&format!("ffmpeg -v error {input} -flush_packets 1 -f framemd5 received"));
    network.await_listener(7301);
    let sending = network.spawn(&camera());
    eventually("the frames arrive", || {
        let text = std::fs::read_to_string(network.fixture.path("received")).unwrap_or_default();
        text.lines().filter(|line| !line.starts_with('#')).count() > FRAMES
    });
    drop(sending);

    // The encoder is deterministic, so this is what was sent.
    let encoder = camera().split_once(" 'udp:").unwrap().0.replace(" -re ", " ");
    network.spawn(&format!("{encoder} -frames:v {FRAMES} sent.ts")).finish();
    network.spawn(&checksums("-i sent.ts", "sent")).finish();
    let [sent, received] = ["sent", "received"].map(|name| {
        let text = network.fixture.read(name);
        let frames = text.lines().filter(|line| !line.starts_with('#')).take(FRAMES);
        Vec::from_iter(frames.map(|frame| frame.rsplit(' ').next().unwrap().to_owned()))
    });
    assert!(!screen.has_ended());
    assert_eq!(network.lost("video"), [0; 0]);
    assert_eq!((sent.len(), received), (FRAMES, sent));

    let summary = network.stop();
    assert!(summary.contains("1.0 s  fibre cut"), "{summary}");
    for path in ["fibre", "5g", "microwave"] {
        let dropped = summary.split_once(&format!("{path} dropped ")).unwrap().1;
        let percent: f64 = dropped.split_once('%').unwrap().0.parse().unwrap();
        assert!(percent >= 0.5, "{summary}");
    }
}

/// At the real deadline, and through blackouts, so that there are losses to account for.
#[test]
fn with_commands_coming_back_what_is_missing_is_exactly_what_is_reported() {
    let blackout = ["5g", "microwave"].map(|path| {
        format!(r#"do = "cut", path = "{path}", at_s = 1.5, for_s = 0.3, every_s = 1.5"#)
    });
    let network =
        LabNetwork::start(readme("--back"), &[], &[CUT_FIBRE, &blackout[0], &blackout[1]]);
    let address = |place| ("127.0.0.1", network.port + place);
    let [screen, crane, tap] = [1, 3, 4].map(|place| {
        let socket = UdpSocket::bind(address(place)).unwrap();
        SockRef::from(&socket).set_recv_buffer_size(4 << 20).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    });
    let _camera = network.spawn(&camera().replace("7300", "7304"));

    // The tap passes the video on, and a command goes back for each datagram of it.
    let mut streams = [Stream::new("video", screen), Stream::new("commands", crane)];
    let pass = |streams: &mut [Stream; 2]| {
        for video in waiting(&tap) {
            let command = format!("slew {}", streams[1].sent.len()).into_bytes();
            for (stream, place, message) in [(0, 0, video), (1, 2, command)] {
                tap.send_to(&message, address(place)).unwrap();
                streams[stream].sent.push(message);
            }
        }
        streams.iter_mut().for_each(Stream::read);
    };
    eventually("both streams go on after a loss", || {
        pass(&mut streams);
        streams.iter().all(|stream| {
            let first_loss = network.lost(stream.name).first().copied();
            first_loss.is_some_and(|first| stream.received.len() > first as usize + 200)
        })
    });
    eventually("every datagram is accounted for", || {
        streams.iter_mut().for_each(Stream::read);
        streams.iter().all(|s| s.received.len() + network.lost(s.name).len() >= s.sent.len())
    });

    for Stream { name, sent, received, .. } in streams {
        let lost = network.lost(name);
        assert_eq!(received.len() + lost.len(), sent.len(), "{name}");
        let kept = (0..).zip(sent).filter(|(number, _)| !lost.contains(number));
        assert!(kept.map(|(_, message)| message).eq(received), "{name}");
    }
}

#[test]
fn the_readmes_stop_reaches_the_crane() {
    let network = LabNetwork::start(readme("--back"), &[LONG_DEADLINE], &[]);
    let _crane = network.spawn(&format!("{} >heard", readme("udp-recv:7303")));
    network.await_listener(7303);
    network.spawn(&format!("sh -c '{}'", readme("echo stop"))).finish();
    eventually("it is heard", || network.fixture.read("heard") == "stop\n");
}

/// What went into a stream, and what came out at `exit`.
struct Stream {
    name: &'static str,
    exit: UdpSocket,
    sent: Vec<Vec<u8>>,
    received: Vec<Vec<u8>>,
}

impl Stream {
    fn new(name: &'static str, exit: UdpSocket) -> Self {
        Self { name, exit, sent: Vec::new(), received: Vec::new() }
    }

    fn read(&mut self) {
        self.received.extend(waiting(&self.exit));
    }
}

fn waiting(socket: &UdpSocket) -> impl Iterator<Item = Vec<u8>> {
    let mut buffer = [0; 2_000];
    std::iter::from_fn(move || socket.recv(&mut buffer).ok().map(|len| buffer[..len].to_vec()))
}
