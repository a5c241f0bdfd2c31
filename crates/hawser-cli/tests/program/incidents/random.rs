//! How often an incident has the right cause, on random faults at random sites.

use std::collections::BTreeMap;
use std::thread::{self, sleep};
use std::time::{Duration, SystemTime};

use fastrand::Rng;
use hawser_daemon::log::{Cause, Event, Incident};
use rustix::process::Signal;

use super::site::{Link, Site};

const SITES: u64 = 20;
const SITES_FOR_EACH_CORE: usize = 2;
const FAULTS_AT_EACH: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    Cut,
    CutOneWay,
    RelaysKilled,
    Delay,
    Loss,
    Flood,
    Stall,
    Restart,
}

/// One end's account of one fault.
#[derive(Debug)]
struct Account {
    fault: Fault,
    ms: u64,
    right: Cause,
    has_losses: bool,
    incident: Option<Incident>,
    /// The incident's line in the store, unless it has the right cause. That has the steps which its cause was drawn from.
    stored: Option<String>,
}

/// Plays a fault at `end`, or in the direction from it. Returns the right cause at that end and at the other.
fn play(site: &mut Site, fault: Fault, end: usize, ms: u64, rng: &mut Rng) -> [Cause; 2] {
    let wait = || sleep(Duration::from_millis(ms));
    let spoil = |ways: &[usize], change: &dyn Fn(&mut Link), cause| {
        let usual = *site.links.lock();
        site.links
            .lock()
            .iter_mut()
            .for_each(|path| ways.iter().for_each(|&it| change(&mut path[it])));
        wait();
        *site.links.lock() = usual;
        [cause; 2]
    };
    let (some, delay, loss) =
        (&[end, 1 - end][..rng.usize(1..=2)], rng.u64(70..300), 0.6 + 0.25 * rng.f64());
    match fault {
        Fault::Cut => spoil(&[0, 1], &|it| it.loss = 1.0, Cause::PathsDown),
        Fault::CutOneWay => spoil(&[end], &|it| it.loss = 1.0, Cause::PathsDown),
        Fault::Delay => spoil(some, &|it| it.delay_ms += delay, Cause::PathsSlow),
        Fault::Loss => spoil(some, &|it| it.loss = it.loss.max(loss), Cause::PathsLossy),
        Fault::RelaysKilled => {
            site.relays.clear();
            wait();
            site.relays = site.quickstart.start_relays().into();
            [Cause::PathsDown; 2]
        }
        Fault::Flood => {
            site.loads[end].set_rate(9_000);
            wait();
            [Cause::OverCapacity; 2]
        }
        Fault::Stall => {
            site.ends[end].iter().for_each(|it| it.signal(Signal::STOP));
            wait();
            site.ends[end].iter().for_each(|it| it.signal(Signal::CONT));
            [Cause::Stalled, Cause::PeerStalled]
        }
        Fault::Restart => {
            site.ends[end] = None;
            wait();
            site.start_end(end);
            [Cause::PeerRestarted; 2]
        }
    }
}

fn accounts_at_a_site(seed: u64) -> Vec<Account> {
    use Fault::*;
    let mut rng = Rng::with_seed(seed);
    let fibre_loss = if rng.u8(..3) == 0 { 1.0 } else { 0.0 };
    let links = [(2..12, fibre_loss), (15..30, 0.05 * rng.f64()), (25..42, 0.05 * rng.f64())];
    let links = links.map(|(delays, loss)| [Link { delay_ms: rng.u64(delays), loss }; 2]);
    let mut rates = [(); 2].map(|()| rng.choice([20, 100, 300, 1_000]).unwrap());
    if rng.u8(..3) == 0 {
        rates[rng.usize(..2)] = 0;
    }
    let (mut site, mut accounts) = (Site::start(links, rates), Vec::new());
    sleep(Duration::from_secs(2));
    for _ in 0..FAULTS_AT_EACH {
        let faults = [Cut, CutOneWay, RelaysKilled, Delay, Loss, Flood, Stall, Stall, Restart];
        let (fault, end) = (rng.choice(faults).unwrap(), rng.usize(..2));
        let ms = (100.0 * 30_f64.powf(rng.f64())) as u64;
        let missed = |site: &Site| site.loads.iter().map(|it| it.received().missed).sum::<u64>();
        let (began, before) = (SystemTime::now(), missed(&site));
        let causes = play(&mut site, fault, end, ms, &mut rng);
        site.loads[end].set_rate(rates[end]);
        let ended = SystemTime::now() + Duration::from_millis(300);
        sleep(Duration::from_millis(2_500));
        let has_losses = missed(&site) > before || fault == Restart;
        // A process that was killed has nothing to tell.
        for (end, right) in
            [end, 1 - end].into_iter().zip(causes).skip(usize::from(fault == Restart))
        {
            let then = site.lines(end).into_iter().filter_map(|line| {
                let Event::Incident(it) = line.event else { return None };
                let start = humantime::parse_rfc3339(&it.began).unwrap();
                (start < ended && began < start + Duration::from_millis(it.lasted_ms))
                    .then_some(*it)
            });
            let incident = then.max_by_key(|it| it.gap_ms);
            let wrong = incident.as_ref().filter(|it| it.cause != right);
            let stored = wrong.and_then(|it| site.stored(end, &it.began));
            accounts.push(Account { fault, ms, right, has_losses, incident, stored });
        }
    }
    accounts
}

#[test]
#[ignore = "scripts/test runs it alone, since it needs a quiet machine"]
fn most_random_faults_get_the_right_cause_and_hardly_any_a_wrong_one() {
    let first = std::env::var("HAWSER_SEED").map_or(0, |it| it.parse().unwrap());
    let mut accounts = Vec::new();
    let at_once = SITES_FOR_EACH_CORE * thread::available_parallelism().unwrap().get();
    for seeds in Vec::from_iter(first..first + SITES).chunks(at_once) {
        let sites =
            Vec::from_iter(seeds.iter().map(|&it| thread::spawn(move || accounts_at_a_site(it))));
        accounts.extend(sites.into_iter().flat_map(|it| it.join().unwrap()));
    }
    accounts.retain(|it| it.has_losses || it.incident.is_some());
    let (mut table, mut total, mut errors) = (BTreeMap::<_, [usize; 4]>::new(), [0; 4], Vec::new());
    for account in &accounts {
        let column = match account.incident.as_ref().map(|it| it.cause) {
            Some(cause) if cause == account.right => 0,
            Some(Cause::Unknown) => 1,
            Some(_) => 2,
            None => 3,
        };
        if column > 0 {
            let Account { fault, ms, right, incident, stored, .. } = account;
            let told = stored.clone().unwrap_or_else(|| format!("{incident:?}"));
            println!("{fault:?} for {ms} ms, {right:?}: {told}");
        }
        table.entry(account.fault).or_default()[column] += 1;
        total[column] += 1;
        if matches!(account.fault, Fault::Cut | Fault::CutOneWay | Fault::Stall) {
            errors.extend(account.incident.iter().map(|it| it.gap_ms.abs_diff(account.ms)));
        }
    }
    errors.sort_unstable();
    let errors = [50, 90, 100].map(|percent| errors[(errors.len() - 1) * percent / 100]);
    println!("seed {first}: right, unknown, wrong and unreported: {total:?} {table:?}");
    println!("the gap's error in ms, at the median, 90% and worst: {errors:?}");
    assert!(total[0] * 100 >= accounts.len() * 95 && total[2] * 100 <= accounts.len());
}
