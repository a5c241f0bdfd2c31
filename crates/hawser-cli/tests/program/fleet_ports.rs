//! `fleet`: no program that follows RTP's custom meets another crane's port, and no port moves in silence.

use hawser::config::{self, EndpointFile};

use crate::fixture::Fixture;

const RUN: &str = "fleet inventory.toml --out out";
const CENTRE: &str = "out/centres/north/a.toml";
const BOTH_STEPS: [&str; 3] = ["port_step = 1", "port_step = 2", "RTP"];

/// A stream with this base at the centre and this port at the crane.
fn stream(name: &str, from: &str, (base, port): (u16, u16), rest: &str) -> String {
    format!(
        "[[stream]]\nname = '{name}'\nfrom = '{from}'\ncentre_gateway_base = '127.0.0.1:{base}'\n\
         crane_gateway = '127.0.0.1:{port}'\n{rest}\n"
    )
}

fn video(rest: &str) -> String {
    stream("video", "crane", (10_000, 7_300), rest)
}

fn write_inventory(fixture: &Fixture, streams: &str) {
    let rest = "tokens_expire = '2100-01-01'
        centre.north.hosts = { a = '16-17', b = '116' }
        pool = [{ name = 'fibre', rate = '10Mbit/s', relays = [{ numbers = '1', address = '127.0.0.1:7400' }] }]";
    fixture.write("inventory.toml", &format!("{rest}\n{streams}"));
}

fn fleet_with(streams: &str) -> Fixture {
    let fixture = Fixture::new();
    write_inventory(&fixture, streams);
    fixture.run(RUN);
    fixture
}

/// The ports of host `a`, crane by crane.
fn ports(fixture: &Fixture) -> Vec<u16> {
    let peers = config::from_toml::<EndpointFile>(&fixture.read(CENTRE)).unwrap().peers;
    let addresses = peers.iter().flat_map(|peer| {
        let (sent, received) = (peer.send.iter(), peer.receive.iter());
        let gateways = sent.map(|it| it.gateway).chain(received.map(|it| it.gateway));
        gateways.chain(peer.two_way.iter().map(|it| it.listen))
    });
    addresses.map(|it| it.unwrap().port()).collect()
}

/// It must succeed with a warning that has these words. Gives the changes that it lists.
#[track_caller]
fn warns(fixture: &Fixture, words: &[&str]) -> String {
    let output = fixture.command(RUN).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && said.contains("warning"), "{said}");
    assert!(words.iter().all(|it| said.contains(it)), "{said}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn the_step_spaces_the_ports_in_both_directions() {
    let intercom = stream("intercom", "centre", (20_000, 7_310), "port_step = 10");
    let commands = stream("commands", "centre", (25_000, 7_320), "framed = true");
    let plc = "[[two_way]]\nname = 'plc'\nclients = 'centre'\ncentre_address = '127.0.0.1:30000'\n\
        crane_address = '127.0.0.1:5020'\nport_step = 2";
    let fixture = fleet_with(&(video("port_step = 2") + &intercom + &commands + plc));
    assert_eq!(ports(&fixture), [20_160, 25_016, 10_032, 30_032, 20_170, 25_017, 10_034, 30_034]);
}

#[test]
fn a_new_unframed_stream_must_state_its_step() {
    let fixture = Fixture::new();
    write_inventory(&fixture, &video(""));
    fixture.refuses(RUN, &BOTH_STEPS);
    assert!(!fixture.path("out").exists());

    let fixture = fleet_with(&video("port_step = 2"));
    let added = video("port_step = 2") + &stream("intercom", "centre", (20_000, 7_310), "");
    for (streams, key) in
        [(added, "stream[intercom].port_step"), (video(""), "stream[video].port_step")]
    {
        write_inventory(&fixture, &streams);
        fixture.refuses(RUN, &[key]);
        assert_eq!(ports(&fixture), [10_032, 10_034]);
    }
}

#[test]
fn a_stream_that_was_made_with_no_step_keeps_its_ports() {
    let fixture = fleet_with(&video("port_step = 1"));
    write_inventory(&fixture, &video(""));
    assert_eq!(warns(&fixture, &BOTH_STEPS), "");
    fixture.edit("inventory.toml", "16-17", "16-18");
    warns(&fixture, &BOTH_STEPS);
    assert_eq!(ports(&fixture), [10_016, 10_017, 10_018]);

    // The key and the inventory are all that a backup needs.
    let before = fixture.read(CENTRE);
    for folder in ["out/centres", "out/cranes", "out/relays"] {
        std::fs::remove_dir_all(fixture.path(folder)).unwrap();
    }
    warns(&fixture, &BOTH_STEPS);
    assert_eq!(fixture.read(CENTRE), before);
}

#[test]
fn every_edit_that_moves_a_port_says_so() {
    for (before, after, words) in [
        ("port_step = 1", video("port_step = 2"), "from 10016 to 10032"),
        ("port_step = 2\nframed = true", video("framed = true"), "from 10032 to 10016"),
        ("port_step = 1", stream("video", "crane", (10_001, 7_300), "port_step = 1"), "to 10017"),
    ] {
        let fixture = fleet_with(&video(before));
        write_inventory(&fixture, &after);
        warns(&fixture, &["crane 16", words]);
    }
}

#[test]
fn spaced_ports_overlap_no_others() {
    for (from, ports, rest, refusal) in [
        ("crane", (10_002, 7_310), "port_step = 2", Some("10034")),
        ("crane", (10_003, 7_310), "port_step = 2", Some("10035 for RTCP")),
        ("centre", (10_001, 7_310), "port_step = 2", Some("10033 for RTCP")),
        ("centre", (10_019, 7_310), "framed = true", Some("10035 for RTCP")),
        // Crane 116 has another host today.
        ("crane", (10_200, 7_310), "port_step = 2", Some("10232")),
        ("crane", (10_004, 7_310), "port_step = 2", None),
        // This one is the video's RTCP.
        ("crane", (10_001, 7_301), "port_step = 2", None),
    ] {
        let fixture = Fixture::new();
        write_inventory(&fixture, &(video("port_step = 2") + &stream("other", from, ports, rest)));
        match refusal {
            Some(port) => fixture.refuses(RUN, &["overlap", port]),
            None => drop(fixture.run(RUN)),
        }
    }
}

#[test]
fn a_renamed_stream_gives_no_port_to_another_crane_in_silence() {
    let fixture = fleet_with(&video("port_step = 1"));
    write_inventory(&fixture, &stream("camera", "crane", (10_000, 7_300), "port_step = 1"));
    fixture.run(RUN);
    write_inventory(&fixture, &stream("boom", "crane", (9_982, 7_300), "port_step = 2"));
    warns(&fixture, &["10016 was crane 16's", "now crane 17's"]);
}

#[test]
fn a_step_that_cannot_be_compared_with_the_last_run_says_so() {
    for is_missing in [true, false] {
        let fixture = fleet_with(&video("port_step = 1"));
        match is_missing {
            true => std::fs::remove_dir_all(fixture.path("out/centres")).unwrap(),
            false => fixture.write(CENTRE, &(fixture.read(CENTRE) + "threads =")),
        }
        write_inventory(&fixture, &video("port_step = 2"));
        warns(&fixture, &["cannot be compared"]);
    }
}

#[test]
fn no_file_is_missed_after_a_run_that_left_out_every_crane() {
    let fixture = fleet_with(&video("port_step = 1"));
    fixture.run(&format!("{RUN} --except 1-65535"));
    fixture.run(&format!("{RUN} --only 16"));
}

#[test]
fn the_port_for_rtcp_is_checked_at_the_crane_too() {
    let fixture = Fixture::new();
    let commands = stream("commands", "centre", (20_000, 7_301), "framed = true");
    write_inventory(&fixture, &(video("port_step = 2") + &commands));
    warns(&fixture, &["stream[video].crane_gateway", "7301", "`commands`"]);
}

#[test]
fn a_port_that_was_given_up_goes_to_no_other_crane_in_silence() {
    let status = stream("status", "crane", (20_000, 7_310), "framed = true");
    let fixture = fleet_with(&(video("port_step = 1") + &status));
    write_inventory(&fixture, &status);
    fixture.run(RUN);
    fixture.run(RUN);
    write_inventory(
        &fixture,
        &(stream("boom", "crane", (9_982, 7_300), "port_step = 2") + &status),
    );
    warns(&fixture, &["10016 was crane 16's for `video`", "now crane 17's"]);
    fixture.run(RUN);
}

#[test]
fn a_base_that_cannot_be_compared_with_the_last_run_says_so() {
    let fixture = fleet_with(&video("port_step = 1"));
    std::fs::remove_dir_all(fixture.path("out/centres")).unwrap();
    write_inventory(&fixture, &stream("video", "crane", (10_001, 7_300), "port_step = 1"));
    warns(&fixture, &["cannot be compared"]);
}

#[test]
fn a_port_for_rtcp_goes_to_no_other_crane_in_silence() {
    let rtcp = |base| video(&format!("rtp = true\ncentre_rtcp_gateway_base = '127.0.0.1:{base}'"));
    let odd = stream("boom", "crane", (9_999, 7_300), "port_step = 2");
    for (after, words) in [(rtcp(12_002), "from 12032 to 12034"), (odd, "10033 was crane 16's")] {
        let fixture = fleet_with(&rtcp(12_000));
        write_inventory(&fixture, &after);
        warns(&fixture, &[words]);
    }
}
