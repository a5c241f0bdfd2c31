//! `docs/shift.md`, command for command, with ffmpeg as the cameras and the desks' players.
//!
//! The machines are those of [`operations`](crate::operations). Each fault lasts until the views have shown it, and the
//! players' gaps are read from their frames' timestamps. So a busy machine changes no verdict.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;

use hawser_testkit::eventually;
use serde_json::Value;

use crate::docs::blocks;
use crate::fixture::{Fixture, Program};
use crate::namespace::{rerun_in_namespaces, run, within};
use crate::operations::{HOSTS, Operator};
use crate::support::manual::Page;

const PAGE: Page = Page("docs/shift.md");
const NETWORK: &str = "
    host fibre-1 10.1.0.1
    host 5g-1 10.5.0.1
    for n in 1 2; do
        host north-$n 10.4.0.$n
        host desk-000$n 10.3.0.$n
        crane=crane-000$n
        host $crane 10.2.0.$n
        ip link add name radio-$n up type veth peer name wwan0 netns $crane
        ip route add 10.6.0.$n dev radio-$n
        ip netns exec $crane sh -ec \"for of in all wwan0; do echo 0 >/proc/sys/net/ipv4/conf/\\$of/rp_filter; done
            ip link set wwan0 up; ip address add 10.6.0.$n dev wwan0
            ip route add default via 10.255.0.1 dev wwan0 onlink metric 9\"
    done";
/// A machine that runs many tests stalls for longer than the page's times.
const PATIENCE: &str = r#"sed -i 's/^takeover_after.*/takeover_after = "4s"/; s/from = /deadline = "1s", &/' inventory.toml"#;
/// A desk dates a gap by its messages' arrival, which is up to a deadline later than their timestamps. A player may
/// also drop a few frames.
const SLACK_MS: i64 = 1_500;
/// A shorter gap may be made of many losses.
const JUDGED_FROM_MS: i64 = 2_000;

fn ffmpeg(host: &str, fixture: &Fixture, arguments: &str) -> Program {
    let mut command = Command::new("ffmpeg");
    command.args("-nostdin -loglevel fatal".split(' ').chain(arguments.split(' ')));
    command.current_dir(fixture.path("")).stdout(Stdio::piped());
    Program(within(host, || command.spawn().unwrap()))
}

fn camera(crane: &str, fixture: &Fixture) -> Program {
    let video = "-re -f lavfi -i testsrc=size=64x64:rate=10 -pix_fmt yuv420p";
    let encoder = "-c:v libx264 -threads 1 -preset ultrafast -tune zerolatency -g 1";
    ffmpeg(crane, fixture, &format!("{video} {encoder} -f rtp rtp://127.0.0.1:7300"))
}

struct Player {
    _program: Program,
    /// The timestamp of each frame that it has decoded, in ms.
    frames: Arc<Mutex<Vec<i64>>>,
}

impl Player {
    fn start(desk: &str, fixture: &Fixture) -> Self {
        let input = "-protocol_whitelist file,rtp,udp -listen_timeout 3600 -probesize 32 -threads 1 -copyts -i video.sdp";
        let output = "-fps_mode passthrough -enc_time_base 1:1000 -flush_packets 1 -f framecrc -";
        let mut program = ffmpeg(desk, fixture, &format!("{input} {output}"));
        let lines = BufReader::new(program.0.stdout.take().unwrap()).lines().map_while(Result::ok);
        let frames = Arc::<Mutex<Vec<_>>>::default();
        let (all, time) =
            (frames.clone(), |line: String| line.split(',').nth(2)?.trim().parse().ok());
        thread::spawn(move || lines.filter_map(time).for_each(|it| all.lock().unwrap().push(it)));
        Self { _program: program, frames }
    }

    fn expect_picture(&self) {
        let count = || self.frames.lock().unwrap().len();
        let before = count();
        eventually("the player has a picture", || count() > before + 3);
    }

    fn gaps(&self) -> Vec<i64> {
        let frames = self.frames.lock().unwrap();
        frames.windows(2).map(|it| it[1] - it[0]).filter(|&it| it >= JUDGED_FROM_MS).collect()
    }
}

impl Operator {
    /// The first crane's row, and the exit code.
    fn row(&mut self) -> (Value, i32) {
        let (code, text) = self.ask("hawser status --fleet fleet --json --crane 1");
        (serde_json::from_str(&text).expect(&text), code)
    }

    fn expect_row(&mut self, what: &str, fits: impl Fn(&Value) -> bool) {
        let mut last = Value::Null;
        eventually(what, || {
            let row = self.row().0;
            if row["causes"] != last["causes"] {
                println!("{what}: {row}");
            }
            last = row;
            fits(&last)
        });
    }

    fn expect_line(&mut self, command: &str, words: &str) -> String {
        let mut text = String::new();
        eventually(words, || {
            text = self.ask(command).1;
            text.contains(words)
        });
        text
    }
}

fn works(flow: &Value) -> bool {
    flow == "ok" || flow == "lossy"
}

#[test]
fn no_view_of_a_shift_is_kinder_than_what_the_desks_players_got() {
    let Some(()) = rerun_in_namespaces() else { return };
    run(&format!("{HOSTS}\n{NETWORK}"));
    let fixture = Fixture::in_memory();
    fixture.write("video.sdp", &blocks(Page("docs/cameras.md"), "sdp")[0].replace("6000", "7400"));
    let mut operator = Operator::new(&fixture, PAGE);
    operator.follow("The inventory");
    operator.ask(PATIENCE);
    operator.follow("Roll it out");
    let (first_camera, _second) = (camera("crane-0001", &fixture), camera("crane-0002", &fixture));
    let players = ["desk-0001", "desk-0002"].map(|it| Player::start(it, &fixture));
    let all_see = || players.iter().for_each(Player::expect_picture);

    for (heading, desk, name, player) in [
        ("Seat an operator", "desk-0001", "ann", &players[0]),
        ("Hand over", "desk-0002", "bo", &players[1]),
    ] {
        operator.insist(heading);
        player.expect_picture();
        operator.expect_row(name, |it| {
            it["desk"] == desk
                && it["operator"] == name
                && works(&it["picture"])
                && works(&it["control"])
        });
    }
    all_see();

    run("ip link set fibre-1 down");
    operator.expect_line("hawser status --fleet fleet", "fibre down, 2 cranes");
    operator.expect_line("hawser explain --fleet fleet", "fibre down");
    run("ip link set fibre-1 up; ip route add 10.1.0.1 dev fibre-1");

    // The standby is held, so that the watcher stays black until the view has been read.
    let signal = |name, host| {
        run(&format!(
            "kill -{name} {}",
            fixture.read(&format!("hosts/{host}/hawser-endpoint@main.pid"))
        ))
    };
    operator.expect_row("its own host has it", |it| it["host"] == "north-1");
    signal("STOP", "north-2");
    signal("KILL", "north-1");
    operator
        .expect_row("the watcher is black", |it| it["picture"] == "black" && works(&it["control"]));
    assert_ne!(operator.row().1, 0);
    players[1].expect_picture();
    signal("CONT", "north-2");
    all_see();
    operator.expect_line("hawser status --fleet fleet", "host does not answer (north-1)");
    operator.expect_line("hawser explain 1 --fleet fleet", "from north-1, which had fallen silent");
    operator.ask("ssh north-1 systemctl enable --now hawser-endpoint@main");
    operator.insist("A host dies");
    operator.insist("Upgrade the hosts");
    all_see();

    drop(first_camera);
    operator.expect_line("hawser status --fleet fleet", "video silent, 1 crane");
    for desk in ["desk-0001", "desk-0002"] {
        let line = format!("hawser explain 1 --fleet fleet | grep '{desk} *no end'");
        operator.expect_line(&line, "no picture");
    }
    let (row, code) = operator.row();
    assert!(!works(&row["picture"]) && code != 0, "{row}");
    let _camera = camera("crane-0001", &fixture);
    all_see();

    operator.insist("Explain a gap");
    let mut story = String::new();
    eventually("each gap has ended", || {
        story = operator.ask("hawser explain 1 --fleet fleet --wait 20s --lines 1000").1;
        !story.contains("no end")
    });
    println!("{story}");
    for words in [
        "controls the crane for \"bo\"",
        "north-1, which had crashed",
        "north-1, which was drained",
    ] {
        assert!(story.contains(words), "{words}");
    }
    for (player, desk, faults) in [(&players[0], "desk-0001", 2), (&players[1], "desk-0002", 1)] {
        let is_its = |line: &&str| line.contains(desk) || line.contains("gap between");
        let length = |line: &str| line.split_once(" ms ")?.0.rsplit(' ').next()?.parse().ok();
        let (mut told, mut got) =
            (Vec::<i64>::from_iter(story.lines().filter(is_its).filter_map(length)), player.gaps());
        [&mut told, &mut got].into_iter().for_each(|it| it.sort_by_key(|&ms| -ms));
        println!("{desk} got {got:?}, and is told {told:?}");
        assert!(got.len() >= faults && told.len() >= got.len());
        assert!(got.iter().zip(told).all(|(got, told)| told + SLACK_MS >= *got));
    }
}
