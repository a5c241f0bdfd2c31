//! The dissector, in tshark: on a capture of the lab, and on the specification's vectors.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::process::Command;

use hawser_testkit::eventually;

use crate::fixture::{Fixture, output};
use crate::lab_network::{LONG_DEADLINE, LabNetwork, readme};
use crate::namespace::rerun_in_namespaces;
use crate::support::manual::Page;

const DISSECTOR: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/wireshark/hawser.lua");
const GUIDE: Page = Page("docs/testing.md");
const CODING: &str = include_str!("../../../../docs/coding-vectors.txt");

/// A line for each frame of the fixture's capture, of these fields.
fn tshark(fixture: &Fixture, options: &[&str], fields: &[&str]) -> Vec<String> {
    let mut tshark = Command::new("tshark");
    tshark.args(["-X", &format!("lua_script:{DISSECTOR}"), "-n2r", "capture", "-Tfields"]);
    // Or else a socket that is given port 34980 is taken for EtherCAT.
    tshark.args(["-o", "udp.try_heuristic_first:TRUE"]);
    tshark.args(options).args(fields.iter().flat_map(|field| ["-e", field]));
    let output = tshark.current_dir(fixture.path("")).output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !errors.contains("Lua"), "{errors}");
    String::from_utf8(output.stdout).unwrap().lines().map(str::to_owned).collect()
}

#[test]
fn every_datagram_of_a_lab_is_recognised_and_read() {
    let Some(()) = rerun_in_namespaces() else { return };
    // The restarts bring handshakes into the capture, whenever that starts.
    let restarts = r#"do = "kill_sender", at_s = 0.5, for_s = 0.05, every_s = 1"#;
    // With no fibre, a relay repairs the losses behind it, and the sender those before the 5G relay.
    let cut = r#"do = "cut", path = "fibre", at_s = 0"#;
    let hops = [["= 5 }", "= 5, loss = 0.02 }"], ["= 10 }", "= 10, rate_mbit = 2 }"]];
    let network =
        LabNetwork::start(readme("--back"), &[LONG_DEADLINE, hops[0], hops[1]], &[restarts, cut]);
    let stderr = network.fixture.read("stderr");
    let host = stderr.split_once("a relay at ").unwrap().1.split_once(':').unwrap().0;
    let mut capture =
        network.spawn(&format!("dumpcap -q -i lo -f 'host {host}' -c 15000 -w capture"));
    let camera = UdpSocket::bind("127.0.0.1:0").unwrap();
    eventually("the capture is full", || {
        for _ in 0..5 {
            camera.send_to(&[7; 1_000], ("127.0.0.1", network.port)).unwrap();
        }
        capture.has_ended()
    });
    capture.finish();

    let names = [
        "hawser.kind",
        "hawser.connection",
        "hawser.path",
        "hawser.symbol.length",
        "hawser.towards",
        "hawser.type",
    ];
    let frames = tshark(&network.fixture, &["-Y", "udp"], &names);
    let values = |column| {
        let cells = frames.iter().map(|frame| frame.split('\t').nth(column).unwrap());
        let values = cells.flat_map(|cell| cell.split(',')).filter_map(|value| value.parse().ok());
        Vec::from_iter(values.collect::<BTreeSet<u32>>())
    };
    // With one connection, an Attach is sent only if a Status is lost or late, and a Part if a probe is.
    let usual = values(0).into_iter().filter(|kind| ![1, 10].contains(kind));
    assert!(usual.eq(2..10), "{:?}", values(0));
    assert_eq!(values(5), [0, 1, 2, 14]);
    assert_eq!((values(1), values(2)), (vec![0], vec![0, 1, 2]));
    assert_eq!(values(4), [0, 1], "both directions");
    assert!(values(3).contains(&1_028), "a symbol adds 28 bytes to its message");
    // A flow that the capture ends too soon after may not have said enough to be recognised.
    let wrong = "hawser.malformed || _ws.lua.error || len(hawser.payload) > 1400 \
        || (udp && !hawser && frame.number > 3000 && frame.number < 12000)";
    assert_eq!(
        tshark(&network.fixture, &["-Y", wrong], &["frame.number", "_ws.col.Info"]),
        [""; 0]
    );
}

/// The hexadecimal of one of the protocol's vectors.
fn vector(name: &str) -> String {
    hawser_testkit::vectors::vector(name).iter().map(|byte| format!("{byte:02x}")).collect()
}

/// A datagram with one record of this kind, in a trunk of the vectors' connection and path.
fn in_trunk(kind: u8, packet_number: u8, body: &str) -> String {
    let (len, tag) = (body.len() / 2, "ee".repeat(8));
    format!("e900000fa70000{packet_number:02x}{kind:x}007{len:04x}{body}{tag}")
}

/// What tshark shows of these datagrams, under each of `fields`.
fn dissect(datagrams: &[String], options: &[&str], fields: &[&str]) -> Vec<String> {
    let fixture = Fixture::new();
    fixture.write("hex", &(datagrams.join("\n") + "\n"));
    let mut convert = Command::new("text2pcap");
    convert.args(["-q", "-u", "5000,7402", "-r", "^(?<data>[0-9a-f]+)$", "hex", "capture"]);
    output(convert.current_dir(fixture.path("")));
    tshark(&fixture, &[&["-d", "udp.port==7402,hawser"], options].concat(), fields)
}

/// In connection 0, a few bytes of a body can look like a header.
#[test]
fn a_records_body_is_not_taken_for_a_run() {
    let control = format!("e200000000000146600000756a6a6a6a6a6a6ae2{}", "00".repeat(117));
    assert_eq!(dissect(&[control], &[], &["hawser.type"]), ["14"]);
    let initial = format!("2a0000000004{}ea{}", "00".repeat(84), "00".repeat(39));
    assert_eq!(dissect(&[initial], &[], &["hawser.type"]), ["2"]);
}

#[test]
fn the_specifications_datagrams_read_as_it_says() {
    let whole = |name, summary| (vector(name), summary);
    let body = |kind, name, summary| (in_trunk(kind, 0, &vector(name)), summary);
    let recoded = |name, summary| {
        let line = CODING.lines().find(|l| l.contains(name));
        let equation = String::from_iter(line.unwrap().split_whitespace().skip(2));
        (in_trunk(9, 0, &format!("d3c302{equation}")), summary)
    };
    let run = [(8, 1, "repair"), (7, 2, "source"), (6, 3, "initiator-control")];
    let run = run.map(|(kind, number, name)| in_trunk(kind, number, &vector(name))).concat();
    let (datagrams, summaries): (Vec<_>, Vec<_>) = [
        whole("initial", "Initial, connection 4007, path 1"),
        whole("cookie-reply", "CookieReply, connection 4007, path 1"),
        whole("taken", "Status, connection 4031, path 1: relay status, taken (and 1 more)"),
        whole("initial-cookie", "InitialWithCookie, connection 4007, path 1"),
        whole("relay-status", "relay status, peer present, carrying, wake"),
        whole("report-attach", "hop report, loss 0.0%, tick 20 ms (and 1 more)"),
        body(4, "initiation", "Initiation, connection 4007, path 1"),
        body(5, "response", "Response, connection 4007, path 1"),
        body(5, "busy", "path 1: busy"),
        body(6, "initiator-control", "Control, connection 4007, path 1"),
        body(7, "source", "stream 2, symbol 4294966796"),
        body(8, "repair", "combines 2 of 2 from 4294966796"),
        recoded("5..6,37..38,40..43", "combines 5 of 38 from 5"),
        recoded("0..2,300..301,302..402", "combines 103 of 402 from 0"),
        recoded("16:fa,18:a9", "combines 4 of 10 from 16"),
        recoded("64:01,66:02", "combines 0 of 0 from 64 and 3 of 8 from 64"),
        recoded("Truncated beef 000003e8 8004", "Malformed: truncated"),
        ("d900000fa7".into(), "Malformed: unknown type"),
        (run, "combines 2 of 2 from 4294966796 (and 2 more)"),
        whole("to-server", "stream 2, symbol 4294966796 (and 2 more)"),
        whole("to-client", "stream 2, symbol 4294966796 (and 2 more)"),
        whole("wrong-version", "WrongVersion, connection 4007, path 1"),
        body(15, "source", "Unknown, connection 4007, path 1"),
        body(5, "wait", "path 1: wait"),
        body(5, "wrong-control", "path 1: wait"),
        body(3, "receipt-status", "relay status, carrying"),
        body(11, "hop-receipt", "HopReceipt, connection 4007, path 1: 1 streams"),
        body(13, "trunk-receipt", "TrunkReceipt, connection 4007, path 1: 2 entries"),
        body(12, "skipped", "Skipped, connection 4007, path 1: stream 2, source"),
    ]
    .into_iter()
    .unzip();

    let fields = ["token.rate", "issued", "generation", "hop.mtu", "hop.horizon", "recode.ratio"];
    let fields = fields.map(|field| format!("hawser.{field}"));
    let columns = Vec::from_iter(fields.iter().map(String::as_str).chain(["_ws.col.Info"]));
    let shown = dissect(&datagrams, &[], &columns);
    assert_eq!(shown.len(), summaries.len());
    for (shown, summary) in shown.iter().zip(summaries) {
        assert!(shown.ends_with(summary), "{shown} is not {summary}");
    }
    assert!(shown[3].starts_with("40000000\t5000000000\t3\t1400\t33000\t3\t"), "{}", shown[3]);

    let (_, section) = GUIDE.split_once("## Wireshark").unwrap();
    let filters = section.lines().filter_map(|line| line.strip_prefix("| `")?.split_once('`'));
    let any = Vec::from_iter(filters.map(|(filter, _)| format!("({filter})"))).join(" || ");
    let found = dissect(&datagrams, &["-Y", &any], &["frame.number"]);
    assert_eq!(found.join(" "), "1 7 12 13 14 15 16 17 18 19 20 21 22");
}

#[test]
fn a_trunks_own_records_are_shown() {
    let fields = ["hawser.part.index", "hawser.ack.longest"];
    assert_eq!(dissect(&[vector("last-part")], &[], &fields), ["1\t1372"]);
}

/// A process that was held up sends such runs.
#[test]
fn runs_of_handshake_and_status_datagrams_are_split() {
    let names = ["initial", "cookie-reply", "wrong-version", "initial-cookie", "relay-status"];
    let pairs = names.map(|name| [name; 2]).into_iter();
    let pairs = pairs.chain([
        ["initial-cookie", "initial"],
        ["to-server", "initial"],
        ["to-client", "cookie-reply"],
    ]);
    let runs = Vec::from_iter(pairs.map(|pair| pair.map(vector).concat()));
    let kinds = dissect(&runs, &["-Y", "!hawser.malformed"], &["hawser.type"]);
    assert_eq!(kinds, ["0,0", "1,1", "15,15", "2,2", "14,14", "2,0", "14,0", "14,1"]);
}
