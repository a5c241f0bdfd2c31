//! The log's rate limit, with a peer that causes too many lines.

use hawser_daemon::log::{Event, Line};
use hawser_testkit::{eventually, reserve_address};
use rustix::process::Signal;

use crate::direct::{LONG, Reader, peer, receives, sends, start_end, write_end};
use crate::fixture::Fixture;
use crate::test_network::{CONSOLE, CRANE};

#[test]
fn a_peer_with_endless_epochs_pushes_no_other_out_and_each_line_that_is_left_out_is_counted() {
    let fixture = Fixture::in_memory();
    let [noisy, quiet] = [1, 2].map(|id| (id, reserve_address(), reserve_address(), Reader::new()));
    let peers = [("noisy", &noisy), ("quiet", &quiet)].map(|(name, (id, address, _, reader))| {
        peer(CONSOLE, name, *id, *address, &[receives("video", reader.address, LONG)])
    });
    write_end(&fixture, "centre.toml", CONSOLE, &peers.concat());
    let mut centre = fixture.start_logging("endpoint centre.toml", "log");
    let file = |&(id, address, gateway, _): &(_, _, _, Reader), keys: &str| {
        peer(CRANE, "centre", id, address, &[sends("video", gateway, keys)])
    };
    let count = |of: &dyn Fn(Line) -> u64| -> u64 {
        fixture.read("log").lines().filter_map(|it| it.parse().ok()).map(of).sum()
    };
    let dropped =
        || count(&|it| if let Event::LinesDropped { count } = it.event { count } else { 0 });
    let epoch_lines = |name: &str| {
        count(&|it| {
            let is_epoch = matches!(it.event, Event::NewEpoch { .. } | Event::EpochEnded { .. });
            (is_epoch && it.peer.as_deref() == Some(name)).into()
        })
    };

    let crane = start_end(&fixture, "noisy.toml", CRANE, &file(&noisy, ""));
    let mut deadlines = 100..;
    let mut new_epoch = || {
        let (epochs, deadline) = (noisy.3.runs().len(), deadlines.next().unwrap());
        let text = file(&noisy, &format!("deadline = '{deadline}ms'"));
        write_end(&fixture, "noisy.toml", CRANE, &text);
        crane.reload().unwrap();
        eventually("an epoch begins", || noisy.3.runs().len() > epochs);
    };
    eventually("lines are left out", || {
        new_epoch();
        dropped() > 0
    });
    let _other = start_end(&fixture, "quiet.toml", CRANE, &file(&quiet, ""));
    eventually("the other's line is written", || {
        new_epoch();
        epoch_lines("quiet") > 0
    });

    centre.stop(Signal::TERM);
    let frames = |reader: &Reader| {
        eventually("each epoch has ended", || reader.runs().iter().all(|it| it.end.is_some()));
        2 * reader.runs().len() as u64
    };
    eventually("the other has every line", || epoch_lines("quiet") == frames(&quiet.3));
    eventually("the count is exact", || epoch_lines("noisy") + dropped() == frames(&noisy.3));
}
