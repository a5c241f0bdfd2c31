//! Surveys random emulated sites, and holds each verdict against real endpoints with the printed `path` lines.

use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use hawser_io::{Inbox, Options, Socket, now};
use hawser_sim::link::{Bottlenecks, Link, LinkId};
use hawser_sim::scenario::{Direction, Hop, Scenario};
use hawser_sim::time::{SECOND, as_millis};
use hawser_survey::Recording;
use hawser_testkit::{eventually, reserve_address};
use parking_lot::RwLock;

use super::drawn::{CUTS, FIRST_SEED, SURVEY_SECONDS, Site};
use super::{listen, paste};
use crate::background::Background;
use crate::fixture::Fixture;

const RUN_SECONDS: u64 = 25;
const FPS: u64 = 30;

impl Site {
    fn scenario(&self, seed: u64, cut: Option<&str>) -> Scenario {
        let fault = cut.map(|it| format!("{{ do = 'cut', path = '{it}', at_s = 1.5 }}"));
        let text = format!(
            "about = ''\nseed = {seed}\nseconds = 1000\ndeadline_ms = 60\nfaults = [{}]\n\
             streams = [{{ count = 1, traffic = 'steady', pps = 1, bytes = 100 }}]\n{}",
            fault.unwrap_or_default(),
            self.paths
        );
        text.parse().unwrap()
    }

    /// The greater share that real endpoints miss, of the video and of the commands.
    fn run(&self, fixture: &Fixture, printed: &str) -> f64 {
        let (_services, sockets) = paste(fixture, printed);
        let (mut rng, start) = (Rng::with_seed(self.seed), now());
        let (mut sent, mut got, mut frames) = ([0; 2], [0; 2], 0);
        let keyframe = self.keyframe_kb * 1_000 * 2 / 3;
        let usual = (self.video_mbit * 125_000 - keyframe) / (FPS - 1);
        while now() < start + (RUN_SECONDS + 1) * SECOND {
            let due = |per_second| (now() - start).min(RUN_SECONDS * SECOND) * per_second / SECOND;
            if frames < due(FPS) {
                let mean = if frames % FPS == FPS - 1 { keyframe } else { usual };
                for message in vec![0; rng.u64(mean / 2..mean * 3 / 2) as usize & !1].chunks(1_200)
                {
                    sent[0] += u64::from(sockets[0][0].send(message).is_ok());
                }
                frames += 1;
            }
            if sent[1] < due(100) {
                sent[1] += u64::from(sockets[1][0].send(&[0; 100]).is_ok());
            }
            for ([_, receiver], got) in sockets.iter().zip(&mut got) {
                while let Ok(len) = receiver.recv(&mut [0; 2]) {
                    *got += u64::from(len > 1);
                }
            }
            thread::sleep(Duration::from_millis(2));
        }
        (0..2).map(|it| 1.0 - got[it] as f64 / sent[it] as f64).fold(0.0, f64::max)
    }

    /// Surveys it with these flags. Returns what was printed, with the centre's own addresses in its lines.
    fn survey(
        &self,
        fixture: &Fixture,
        [fronts, centre]: [[SocketAddr; 3]; 2],
        flags: &str,
    ) -> String {
        let real = self.scenario(self.seed, None);
        let _running = (listen(fixture, &centre), emulate(real, fronts, centre));
        let [a, b, c] = fronts;
        let paths = format!("--path fibre={a} --path 5g={b} --path radio={c}");
        let mut printed = fixture.run(&format!("survey probe site {flags} {paths}"));
        for (front, own) in fronts.iter().zip(centre) {
            printed =
                printed.replace(&format!("listen = \"{front}\""), &format!("listen = \"{own}\""));
        }
        printed
    }

    /// Checks the claims and the MTUs of its survey, and returns the worst error of a rate.
    fn worst_error(&self, fixture: &Fixture, printed: &str) -> f64 {
        let real = self.scenario(self.seed, None);
        let mut error = 0f64;
        for (found, real) in
            Recording::load(&fixture.path("site")).unwrap().paths.iter().zip(&real.paths)
        {
            for ((_, it), direction) in found.directions().into_iter().zip(Direction::BOTH) {
                assert!(
                    it.min_delay_ms <= as_millis(real.far.delay(direction)) && it.mtu == real.mtu,
                    "{printed}"
                );
                error = error.max((it.rate_mbit / real.rate_mbit - 1.0).abs());
            }
        }
        error
    }

    /// Returns the worst error of a rate, and whether the verdict agrees, if the survey can tell.
    fn check(&self, cores: &RwLock<()>) -> (f64, Option<bool>) {
        let (fixture, in_real_time) = (Fixture::new(), cores.read());
        let [fronts, centre] = [(); 2].map(|()| [(); 3].map(|()| reserve_address()));
        let printed = self.survey(&fixture, [fronts, centre], &format!("--for {SURVEY_SECONDS}s"));
        // Each run has losses of its own, and none has the survey's.
        let runs = (1..).zip(CUTS).map(|(number, cut)| {
            let _links = emulate(self.scenario(self.seed + (number << 32), cut), fronts, centre);
            self.run(&fixture, &printed)
        });
        let missed = runs.fold(0.0, f64::max);

        // The simulator takes every core, so it waits for the other sites.
        drop(in_real_time);
        drop(cores.write());
        let Self { seed, video_mbit, keyframe_kb, .. } = self;
        let judge = format!(
            "survey judge site --json --video {video_mbit}Mbit/s --keyframe-kb {keyframe_kb}"
        );
        let verdict: serde_json::Value =
            serde_json::from_slice(&fixture.command(&judge).output().unwrap().stdout).unwrap();
        let shares = verdict["trials"]
            .as_array()
            .unwrap()
            .iter()
            .flat_map(|it| [&it["video"], &it["commands"]]);
        let foretold = shares.map(|it| it.as_f64().unwrap()).fold(0.0, f64::max);
        let error = self.worst_error(&fixture, &printed);
        let fits = verdict["fits"] == true;
        println!(
            "site {seed}: rates within {:.1}%; fits: {fits}; close: {}; misses foretold {:.3}%, and real {:.3}%",
            error * 100.0,
            verdict["is_close"],
            foretold * 100.0,
            missed * 100.0
        );
        (error, (verdict["is_close"] == false).then_some(fits == (missed <= 0.001)))
    }
}

/// Plays each path's far hop between its front and the centre.
fn emulate(site: Scenario, fronts: [SocketAddr; 3], centre: [SocketAddr; 3]) -> Background {
    let (mut inbox, mut shared) = (Inbox::new().unwrap(), Bottlenecks::default());
    let mut paths = [0, 1, 2].map(|path| {
        let links = Direction::BOTH.map(|direction| {
            let id = LinkId { stream: 0, path, hop: Hop::Far, direction };
            let mut link = Link::new(&site, id, now(), &mut shared);
            link.start(now());
            link
        });
        // A child that another site is starting has the last run's socket until its `exec`.
        let mut socket = None;
        eventually("the port is free", || {
            socket = Socket::bind(fronts[path], &Options::default()).ok();
            socket.is_some()
        });
        (socket.unwrap(), links, [centre[path]; 2])
    });
    Background::repeat(move || {
        for (socket, links, to) in &mut paths {
            while socket.recv(&mut inbox).is_ok() && inbox.last_arrived().is_some() {
                for datagram in inbox.iter() {
                    let is_back = datagram.from == to[0];
                    to[1] = if is_back { to[1] } else { datagram.from };
                    links[usize::from(is_back)].offer(datagram.arrived_by, (), datagram.bytes);
                }
            }
            for (link, to) in links.iter_mut().zip(*to) {
                link.poll(now(), |_, (), bytes| _ = socket.send([(to, bytes)]));
            }
        }
        thread::sleep(Duration::from_micros(400));
    })
}

/// What no load on this machine can change. The survey's own `long_run` judges these sites' rates and verdicts.
#[test]
fn ten_sites_get_no_false_claim_and_lines_with_which_real_endpoints_connect() {
    let check = |site: Site| {
        let fixture = Fixture::new();
        let [fronts, centre] = [(); 2].map(|()| [(); 3].map(|()| reserve_address()));
        let printed = site.survey(&fixture, [fronts, centre], "--for 12s --up-to 5Mbit/s");
        let real = site.scenario(site.seed, None);
        let recording = Recording::load(&fixture.path("site")).unwrap();
        assert_eq!(recording.paths.len(), real.paths.len());
        for (found, real) in recording.paths.iter().zip(&real.paths) {
            for ((_, it), direction) in found.directions().into_iter().zip(Direction::BOTH) {
                let is_true = it.min_delay_ms <= as_millis(real.far.delay(direction));
                assert!(is_true && it.mtu <= real.mtu, "site {}\n{printed}", site.seed);
            }
        }
        let _links = emulate(real, fronts, centre);
        paste(&fixture, &printed);
    };
    thread::scope(|scope| {
        (FIRST_SEED..).take(10).for_each(|it| _ = scope.spawn(move || check(Site::draw(it))));
    });
}

#[test]
#[ignore = "scripts/test runs it alone, since it needs a quiet machine"]
fn ten_sites_get_their_rates_and_mtus() {
    let check = |site: Site| {
        let fixture = Fixture::new();
        let addresses = [(); 2].map(|()| [(); 3].map(|()| reserve_address()));
        let printed = site.survey(&fixture, addresses, &format!("--for {SURVEY_SECONDS}s"));
        let error = site.worst_error(&fixture, &printed);
        println!("site {}: rates within {:.1}%", site.seed, error * 100.0);
        assert!(error <= 0.1, "{}\n{printed}", site.paths);
    };
    thread::scope(|scope| {
        (FIRST_SEED..).take(10).for_each(|it| _ = scope.spawn(move || check(Site::draw(it))));
    });
}

#[test]
#[ignore = "it measures, and takes three minutes of ten idle cores"]
fn ten_sites_get_their_rates_and_a_verdict_that_real_runs_bear_out() {
    let given = std::env::var("HAWSER_SEED").map(|it| it.parse().unwrap());
    let (first, cores) = (given.unwrap_or(FIRST_SEED), &RwLock::new(()));
    let results = thread::scope(|scope| {
        let check = |it| scope.spawn(move || Site::draw(first + it as u64).check(cores));
        std::array::from_fn::<_, 10, _>(check).map(|it| it.join().unwrap())
    });
    assert!(results.iter().all(|&(error, agrees)| error <= 0.1 && agrees != Some(false)));
    let untold = results.iter().filter(|it| it.1.is_none()).count();
    assert!(untold <= 4, "{untold} sites got no verdict");
}
