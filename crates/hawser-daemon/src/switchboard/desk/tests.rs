//! Which steps of its streams a desk puts into its account, in made-up time.

use super::super::account::Sight;
use super::*;
use crate::adapters::kept::Kept;
use crate::adapters::udp::UdpAdapter;
use crate::diagnosis::Fault;
use crate::log::Log;

fn desk() -> DeskAdapter {
    let logger = Log::new().0.logger.clone();
    let udp = UdpAdapter::new(logger.clone(), &Kept::default()).unwrap();
    let process = Switchboard::new(logger.clone()).unwrap();
    DeskAdapter::new(Gateways { udp, tunnel: None }, logger, process, DriveFile::default())
}

#[test]
fn a_watchers_gap_counts_for_its_picture_and_not_for_commands_that_it_never_had() {
    let (mut desk, [video, commands]) = (desk(), [1, 2].map(StreamKey::unbound));
    desk.ports = vec![
        Port::new(StreamSettings::new("video", Direction::Receive), video, video),
        Port::new(StreamSettings::new("commands", Direction::Send), commands, commands),
    ];
    let (tick, connection) = (TimeDelta::from_millis(50), Some(video.peer()));
    let seat =
        Seat { crane: 7, name: "crane", grant: 1, connection, is_served: true, is_owed: true };
    for ms in (0..20_000).step_by(50) {
        let is_gap = (10_000..11_500).contains(&ms);
        let step = if is_gap {
            desk.ports[0].shown = None;
            Period { down: tick, ..Period::default() }
        } else {
            desk.ports[0].show(video, Epoch(1));
            Period { up: tick, arrived: 1, ..Period::default() }
        };
        let sight = Sight {
            name: "video",
            deadline: tick * 3,
            is_open: !is_gap,
            fault: is_gap.then_some(Fault::Down),
            heard_at: None,
            is_idle: false,
        };
        let now = Time::from_nanos(1 << 40) + TimeDelta::from_millis(ms);
        desk.account.update(now, Some(seat), &mut [sight], drop);
        desk.note_step(video, &step);
        desk.note_step(commands, &Period { arrived: 0, ..step });
    }
    let minutes = desk.account.minutes();
    let down = Vec::from_iter(minutes.iter().map(|it| (it.stream.as_str(), it.period.down)));
    assert_eq!(down, [("video", TimeDelta::from_millis(1_500))]);
}
