//! What a desk's player and a crane's camera get through gateways with `rtp = true`.

use std::fs;
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use hawser_testkit::eventually;
use rustix::process::Signal;

use super::desks::Terminal;

const DESK: &str = "fleet/desks/desk-0001.toml";

struct Site {
    terminal: Terminal,
    camera: UdpSocket,
    screen: UdpSocket,
    reports: UdpSocket,
}

fn rtp(kind: u8, number: u16, time: u32, source: &[u8; 4]) -> Vec<u8> {
    [&[0x80, kind][..], &number.to_be_bytes(), &time.to_be_bytes(), source].concat()
}

fn all(socket: &UdpSocket) -> Vec<Vec<u8>> {
    let mut bytes = [0; 200];
    std::iter::from_fn(|| socket.recv(&mut bytes).ok().map(|len| bytes[..len].to_vec())).collect()
}

impl Site {
    fn start() -> Option<Self> {
        Self::start_with("")
    }

    fn start_with(keys: &str) -> Option<Self> {
        let terminal = Terminal::start_with(&format!(
            "rtp = true\ndeadline = '5s'\ncrane_rtcp_gateway = '127.0.0.1:7305'\n{keys}"
        ))?;
        let [camera, screen, reports] =
            [7305, 7410, 7411].map(|port| UdpSocket::bind(("127.0.0.1", port)).unwrap());
        [&camera, &screen, &reports].into_iter().for_each(|it| it.set_nonblocking(true).unwrap());
        terminal.assign(1, "control");
        Some(Self { terminal, camera, screen, reports })
    }

    /// Sends a packet until the player has one. Returns the number and the timestamp of that.
    fn show(&self, packet: &[u8]) -> (i16, i32) {
        let mut got = None;
        eventually("it is shown", || {
            self.camera.send_to(packet, "127.0.0.1:7300").unwrap();
            got = all(&self.screen).pop().filter(|it| it[1] == packet[1]);
            got.is_some()
        });
        let [first, time] =
            [0, 1].map(|it| i32::from_be_bytes(got.as_ref().unwrap().as_chunks().0[it]));
        (first as i16, time)
    }

    fn restart_desk(&mut self, meanwhile: impl FnOnce(&Terminal)) {
        self.terminal.desks[0].stop(Signal::TERM);
        all(&self.screen);
        meanwhile(&self.terminal);
        self.terminal.desks[0] = self.terminal.port.0.start(&format!("endpoint {DESK}"));
        self.terminal.assign(1, "control");
    }
}

#[test]
fn the_source_is_kept_in_the_named_state_directory_and_outlasts_an_old_or_empty_disk() {
    let Some(mut site) = Site::start() else { return };
    site.restart_desk(|it| {
        it.port.0.edit(DESK, "[[peer]]", "[[peer]]\nstate_directory = 'volume'")
    });
    let file = site.terminal.port.0.path("fleet/desks/volume/rtp/127.0.0.1:7410");
    let mut last = site.show(&rtp(96, 1, 1, b"SSRC")).0;
    eventually("it is saved", || file.exists());
    let backup = fs::read(&file).unwrap();
    for fault in ["boot", "old", "empty"] {
        site.restart_desk(|it| match fault {
            "boot" => it.port.0.boot(),
            "old" => fs::write(&file, &backup).unwrap(),
            _ => fs::remove_file(&file).unwrap(),
        });
        let next = site.show(&rtp(96, 1, 1, b"SSRC")).0;
        assert!(next.wrapping_sub(std::mem::replace(&mut last, next)) > 0, "{fault}");
    }
}

#[test]
fn a_desk_that_has_lost_its_disk_and_its_memory_sends_from_the_same_port() {
    let Some(mut site) = Site::start() else { return };
    let sender = |site: &Site| {
        site.show(&rtp(96, 1, 1, b"SSRC"));
        site.camera.send_to(&rtp(96, 2, 2, b"SSRC"), "127.0.0.1:7300").unwrap();
        eventually("it is shown", || site.screen.peek_from(&mut []).is_ok());
        site.screen.recv_from(&mut []).unwrap().1
    };
    let before = sender(&site);
    eventually("it is saved", || site.terminal.port.0.path(DESK).with_extension("state").exists());
    site.restart_desk(|it| {
        it.port.0.boot();
        fs::remove_dir_all(it.port.0.path(DESK).with_extension("state")).unwrap();
    });
    assert_eq!(sender(&site), before);
    site.terminal.desks[0].wait_for_stderr(&["restart any player", "127.0.0.1:7410"]);
}

/// Otherwise it decodes the new crane's differences onto the old crane's picture.
#[test]
fn a_player_sees_a_loss_at_a_change_of_crane() {
    let Some(site) = Site::start() else { return };
    let before = site.show(&rtp(96, 1, 1, b"SSRC")).0;
    site.terminal.assign(3, "watch");
    site.terminal.assign(1, "watch");
    let mut after = before;
    eventually("the numbers go on", || {
        after = site.show(&rtp(96, 1, 1, b"SSRC")).0;
        after != before
    });
    assert!(after.wrapping_sub(before) > 1, "{before} {after}");
}

#[test]
fn a_sounds_clock_goes_on_at_its_own_rate_across_a_restart() {
    let Some(mut site) = Site::start() else { return };
    let (began, mut last) = (Instant::now(), (Instant::now(), 0));
    for number in (1..).take_while(|_| began.elapsed() < Duration::from_secs(5)) {
        last = (
            Instant::now(),
            site.show(&rtp(0, number, 8 * began.elapsed().as_millis() as u32, b"SSRC")).1,
        );
        std::thread::sleep(Duration::from_millis(20));
    }
    site.restart_desk(|_| ());
    let ticks = site.show(&rtp(0, 0, 0, b"SSRC")).1.wrapping_sub(last.1);
    assert!((ticks / 8_000).unsigned_abs() <= last.0.elapsed().as_secs() as u32 + 10, "{ticks}");
}

#[test]
fn with_no_splice_a_player_gets_the_cameras_bytes() {
    let Some(site) = Site::start_with("splice = false") else { return };
    let picture = [&rtp(96, 7, 9, b"SSRC")[..], b"and its tag"].concat();
    let report = [&b"\x80\xc8\0\x06SSRC"[..], &[7; 34]].concat();
    for (packet, port, player) in [(picture, 7300, &site.screen), (report, 7301, &site.reports)] {
        eventually("it comes as it was", || {
            site.camera.send_to(&packet, ("127.0.0.1", port)).unwrap();
            all(player).contains(&packet)
        });
    }
}

#[test]
fn a_player_gets_no_bye_and_no_report_of_a_source_that_it_does_not_know() {
    let Some(site) = Site::start() else { return };
    let report = |last: u8| [&b"\x80\xc8\0\x06SSRC"[..], &[last; 20]].concat();
    let send = |packet: &[u8]| site.camera.send_to(packet, "127.0.0.1:7300").unwrap();
    send(&report(0));
    site.show(&rtp(96, 1, 1, b"SSRC"));
    let mut got = Vec::new();
    eventually("a report comes", || {
        send(&[&report(1)[..], b"\x81\xcb\0\x01SSRC"].concat());
        got.extend(all(&site.reports));
        got.iter().any(|it| it[27] == 1)
    });
    let breaches = (got.iter().any(|it| it.len() > 28), got.iter().any(|it| &it[4..8] == b"SSRC"));
    assert_eq!(breaches, (false, false));
}

#[test]
fn the_end_of_a_picture_is_rtp_with_any_payload_type_and_lone_feedback_is_rtcp() {
    let Some(site) = Site::start() else { return };
    for kind in (64..72).chain(77..96) {
        site.show(&rtp(0x80 | kind, kind.into(), 1, b"SSRC"));
    }
    eventually("one that was sent to the second port comes too", || {
        site.camera
            .send_to(&[&rtp(0x80 | 95, 96, 1, b"SSRC")[..], b"end"].concat(), "127.0.0.1:7301")
            .unwrap();
        all(&site.screen).iter().any(|it| it.ends_with(b"end"))
    });
    eventually("it comes", || {
        site.camera.send_to(b"\x80\xcf\0\x02SSRCmore", "127.0.0.1:7301").unwrap();
        all(&site.reports).iter().any(|it| it.ends_with(b"more"))
    });
}

#[test]
fn a_cameras_video_is_asked_for_a_keyframe_although_its_fec_came_last() {
    let Some(site) = Site::start() else { return };
    for (kind, source) in [(97, b"FEC!"), (96, b"SSRC"), (97, b"FEC!")] {
        site.show(&rtp(kind, 1, 1, source));
    }
    site.terminal.assign(3, "watch");
    eventually("it is asked", || {
        site.show(&rtp(97, 1, 1, b"FEC!"));
        all(&site.camera).iter().any(|it| it.ends_with(b"SSRC"))
    });
}
