//! After a gap: the `incident` line, the lines about paths, and `hawser explain`.

mod flow;
mod random;
pub mod site;
mod views;

use hawser_daemon::log::{Cause, Event};
use hawser_testkit::eventually;

use self::site::Site;
use crate::fixture::output;

/// The cause of a restart is the only one that no stall of the machine can change.
#[test]
fn a_cut_path_and_a_restart_are_logged_once_for_the_peer_and_explained_after_it_has_gone() {
    let mut site = Site::start(Default::default(), [100, 100]);
    let logged = |site: &Site, wanted: &dyn Fn(&Event) -> bool| {
        let find = || site.lines(0).into_iter().rfind(|line| wanted(&line.event));
        eventually("the line comes", || find().is_some());
        let line = find().unwrap();
        assert_eq!((line.peer.as_deref(), line.stream), (Some("console"), None));
        line.event
    };
    site.relays.remove(0);
    logged(&site, &|it| *it == Event::PathDown { path: "fibre".into() });
    site.ends[1] = None;
    logged(&site, &|it| *it == Event::LinkDown);
    site.start_end(1);
    let is_restart =
        |it: &Event| matches!(it, Event::Incident(it) if it.cause == Cause::PeerRestarted);
    let Event::Incident(incident) = logged(&site, &is_restart) else { unreachable!() };

    let (fixture, began) = (&site.quickstart.fixture, &incident.began);
    let explain = format!("explain console --at {began} --report page.html");
    let is_stored = || {
        let printed = fixture.command(&explain).output().unwrap().stdout;
        String::from_utf8(printed).unwrap().contains(Cause::PeerRestarted.meaning())
    };
    eventually("it is stored", is_stored);
    site.ends = [None, None];
    for name in ["short", "long"].map(|it| format!("sender.state/incidents/{it}.jsonl")) {
        if fixture.path(&name).exists() {
            fixture.write(&name, &fixture.read(&name).replace("fibre", "<script>"));
        }
    }
    assert!(is_stored());
    let page = fixture.read("page.html");
    assert!(page.contains("<svg") && page.contains("&lt;script>") && !page.contains("<script"));
    fixture
        .refuses("explain console --at 2001-01-01T14:03", &["no stored incident", "the nearest"]);
    fixture.refuses("explain nobody", &["no incident of `nobody`", "sender.state"]);
}

#[test]
fn the_incidents_that_a_release_has_stored_are_listed_and_drawn() {
    let fixture = crate::stored_files::stored("c538f867", "incidents");
    let explain =
        |more: &str| output(fixture.command(&format!("explain crane-1 {more}")).env("TZ", "UTC"));
    let listed = explain("--state centre.state");
    assert_eq!(listed, fixture.read("listed.txt"));
    for began in listed.lines().filter_map(|it| it.split(' ').next()) {
        explain(&format!("--state centre.state --at {began} --report page.html"));
        assert!(fixture.read("page.html").contains("microwave"));
    }
}

#[test]
fn incidents_are_stored_in_the_state_directory_that_the_file_names() {
    let mut site = Site::start(Default::default(), [100, 100]);
    site.ends[0] = None;
    site.quickstart.fixture.edit(
        "sender.toml",
        "\n[[peer]]\n",
        "\n[[peer]]\nstate_directory = 'volume'\n",
    );
    site.start_end(0);
    eventually("a gap is stored", || {
        site.ends[1] = None;
        site.start_end(1);
        std::thread::sleep(std::time::Duration::from_secs(2));
        let mut explain = site.quickstart.fixture.command("explain console --state volume");
        explain.output().unwrap().status.success()
    });
    std::fs::remove_dir_all(site.quickstart.fixture.path("sender.state")).ok();
    site.quickstart.fixture.run("explain console");
}

#[test]
fn a_restart_is_not_blamed_for_a_silence_in_which_no_relay_answered() {
    for (is_cut_off, cause) in [(false, Cause::PeerRestarted), (true, Cause::Unknown)] {
        let mut site = Site::start(Default::default(), [100, 100]);
        let has = |site: &Site, wanted: &dyn Fn(&Event) -> bool| {
            site.lines(0).iter().any(|line| wanted(&line.event))
        };
        site.relays.retain(|_| !is_cut_off);
        site.ends[1] = None;
        eventually("it is blocked", || has(&site, &|it| matches!(it, Event::Obstacle { .. })));
        if is_cut_off {
            site.relays = site.quickstart.start_relays().into();
        }
        site.start_end(1);
        let is_it = |it: &Event| matches!(it, Event::Incident(it) if it.gap_ms > 2_000 && it.cause == cause);
        eventually("the incident has its cause", || has(&site, &is_it));
    }
}

#[test]
fn a_restart_is_not_blamed_for_an_outage_through_which_the_peer_was_heard() {
    let mut site = Site::start(Default::default(), [100, 100]);
    let delay = |site: &Site, ms| site.links.lock().iter_mut().for_each(|it| it[0].delay_ms = ms);
    let missed = |site: &Site| site.loads[0].received().missed;
    let before = missed(&site);
    delay(&site, 300);
    eventually("three seconds are lost", || missed(&site) > before + 300);
    site.ends[1] = None;
    delay(&site, 0);
    site.start_end(1);
    let cause = || {
        site.lines(0).into_iter().find_map(|line| match line.event {
            Event::Incident(it) if it.lasted_ms > 2_000 => Some(it.cause),
            _ => None,
        })
    };
    eventually("the incident is told", || cause().is_some());
    assert_ne!(cause(), Some(Cause::PeerRestarted));
}
