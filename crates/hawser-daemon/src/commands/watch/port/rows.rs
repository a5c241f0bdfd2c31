//! Joins what a port's hosts and desks say into one row for each crane, and one line for each cause.
//!
//! A desk is believed about what it gets, since a direct drive passes no host. Nothing is `ok` on no word.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::ErrorKind;

use serde::Serialize;

use super::{Answer, Machine, silent};
use crate::diagnosis::Fault;
use crate::monitor::{CraneSummary, Health, Summary, Trouble};
use crate::switchboard::{DeskState, Mode, OwnCrane};

const HOST_IS_SILENT: &str = "host does not answer";
const DESK_IS_SILENT: &str = "desk does not answer";
const OTHER_RELEASE: &str = "another release";
const DESK_IS_BLACK: &str = "desk gets nothing";
const STREAM_DOWN: &str = "stream down";
const DEADLINE_MISSED: &str = "deadline missed";

pub struct View {
    /// Both worst first.
    pub rows: Vec<Row>,
    pub causes: Vec<Cause>,
    /// Why the first few machines have not answered.
    pub errors: Vec<String>,
}

/// Worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    Fault,
    Unknown,
    Warning,
    Ok,
}

/// How one direction of a crane's streams is doing, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Flow {
    /// At a desk: its applications get nothing.
    Black,
    Down,
    Unknown,
    /// It has missed its deadline in the last minute.
    Lossy,
    Idle,
    Ok,
}

#[derive(Serialize)]
pub struct Row {
    /// What its host calls it.
    pub crane: String,
    #[serde(skip)]
    id: Option<u32>,
    pub state: Level,
    /// The host that has it and hears it.
    pub host: Option<String>,
    /// The desk that controls it.
    pub desk: Option<String>,
    pub operator: Option<String>,
    pub watchers: Vec<String>,
    /// At the worst of its desks, or else at its host.
    pub picture: Flow,
    /// There is none while no desk controls it, unless a stream to it is in trouble.
    pub control: Option<Flow>,
    pub miss_ratio: f64,
    /// Worst first.
    pub causes: Vec<Finding>,
}

#[derive(Serialize)]
pub struct Finding {
    pub level: Level,
    pub cause: String,
    /// The host or the desk to look at.
    pub machine: Option<String>,
}

/// All the findings that say the same.
pub struct Cause {
    pub level: Level,
    pub cause: String,
    pub machines: BTreeSet<String>,
    pub cranes: usize,
}

/// All that has been said of one crane.
#[derive(Default)]
struct Evidence<'a> {
    hosts: Vec<(&'a Machine, &'a CraneSummary)>,
    /// By their names.
    desks: BTreeMap<&'a str, Seat<'a>>,
}

/// A desk that has a crane.
#[derive(Default)]
struct Seat<'a> {
    own: Option<&'a (OwnCrane, Health)>,
    at_host: Option<&'a DeskState>,
    /// The crane's own record has it as the driver.
    drives: bool,
}

impl View {
    pub fn new(cranes: &[Machine], hosts: &[Answer<Summary>], desks: &[Answer<Summary>]) -> Self {
        let mut evidence = gather(cranes, hosts, desks);
        let silent_hosts = Vec::from_iter(hosts.iter().filter(|it| it.1.is_err()).map(|it| it.0));
        let row = |it: &Machine| {
            let own = it.number().and_then(|id| evidence.remove(&id));
            Row::new(it, own.unwrap_or_default(), &silent_hosts)
        };
        let mut rows = Vec::from_iter(cranes.iter().map(row));
        rows.sort_by(|one, other| {
            let rank = |it: &Row| (it.state, it.picture.min(Flow::Idle), it.desk.is_none());
            rank(one).cmp(&rank(other)).then(other.miss_ratio.total_cmp(&one.miss_ratio))
        });
        let of_machine = |(machine, answer): &Answer<Summary>, when_silent| match answer {
            Err(_) => Some(Finding::new(Level::Unknown, when_silent).at(&machine.name)),
            Ok(it) if it.draining => {
                Some(Finding::new(Level::Warning, "draining").at(&machine.name))
            }
            Ok(_) => None,
        };
        let of_hosts = hosts.iter().filter_map(|it| of_machine(it, HOST_IS_SILENT));
        let of_desks = desks.iter().filter_map(|it| of_machine(it, DESK_IS_SILENT));
        let mut of_machines = Vec::from_iter(of_hosts.chain(of_desks));
        let of_rows = rows.iter_mut().flat_map(|it| &mut it.causes);
        name_other_releases(of_rows.chain(&mut of_machines), hosts, desks);
        let causes = group(&rows, &of_machines);
        Self { rows, causes, errors: silent(hosts.iter().chain(desks)) }
    }

    /// Leaves only what concerns this crane.
    pub fn keep_only(&mut self, crane: &Machine) {
        self.rows.retain(|it| it.id == crane.number());
        self.causes = group(&self.rows, &[]);
    }

    pub fn level(&self) -> Level {
        self.causes.first().map_or(Level::Ok, |it| it.level)
    }
}

/// By the crane's number, since a name may be passing from one to another.
fn gather<'a>(
    cranes: &[Machine],
    hosts: &'a [Answer<Summary>],
    desks: &'a [Answer<Summary>],
) -> HashMap<u32, Evidence<'a>> {
    let answered =
        |all: &'a [Answer<Summary>]| all.iter().filter_map(|it| Some((it.0, it.1.as_ref().ok()?)));
    let (mut all, mut known) = (HashMap::<_, Evidence>::new(), HashMap::new());
    for (desk, Summary { own, .. }) in answered(desks) {
        known.insert(&*desk.name, own.as_ref().map(|it| it.0.id));
        if let Some(own) = own {
            all.entry(own.0.id).or_default().desks.entry(&desk.name).or_default().own = Some(own);
        }
    }
    let may_have = |desk: &str, crane: u32| known.get(desk).is_none_or(|it| *it == Some(crane));
    let listed =
        HashMap::<_, _>::from_iter(cranes.iter().filter_map(|it| Some((&it.name, it.number()?))));
    for (host, summary) in answered(hosts) {
        for crane in &summary.cranes {
            let evidence = all.entry(crane.id).or_default();
            evidence.hosts.push((host, crane));
            if let Some(desk) =
                crane.driver.as_deref().filter(|it| crane.connected && may_have(it, crane.id))
            {
                evidence.desks.entry(desk).or_default().drives = true;
            }
        }
        let own = HashMap::<_, _>::from_iter(summary.cranes.iter().map(|it| (&it.name, it.id)));
        for desk in &summary.desks {
            let crane = desk.crane.as_ref().and_then(|it| own.get(it).or(listed.get(it)).copied());
            let Some(crane) = crane.filter(|&it| may_have(&desk.name, it)) else {
                continue;
            };
            let seat = all.entry(crane).or_default().desks.entry(&desk.name).or_default();
            // A former host may still list it.
            let doubts = |it: &&DeskState| (it.waiting, it.unconfirmed);
            seat.at_host = seat.at_host.into_iter().chain([desk]).min_by_key(doubts);
        }
    }
    all
}

fn group(rows: &[Row], of_machines: &[Finding]) -> Vec<Cause> {
    let of_rows =
        rows.iter().flat_map(|row| row.causes.iter().map(move |it| (it, Some(&row.crane))));
    let mut groups = BTreeMap::<_, (Level, BTreeSet<_>, BTreeSet<_>)>::new();
    for (finding, crane) in of_rows.chain(of_machines.iter().map(|it| (it, None))) {
        let (level, machines, cranes) =
            groups.entry(&finding.cause).or_insert((Level::Ok, BTreeSet::new(), BTreeSet::new()));
        *level = finding.level.min(*level);
        machines.extend(finding.machine.clone());
        cranes.extend(crane);
    }
    let mut causes =
        Vec::from_iter(groups.into_iter().map(|(cause, (level, machines, cranes))| Cause {
            level,
            cause: cause.clone(),
            machines,
            cranes: cranes.len(),
        }));
    causes.sort_by_key(|it| (it.level, std::cmp::Reverse(it.cranes)));
    causes
}

impl Row {
    fn new(
        crane: &Machine,
        Evidence { hosts, desks }: Evidence,
        silent_hosts: &[&Machine],
    ) -> Self {
        let controller = hosts.iter().find(|it| it.1.connected);
        let mut row = Self {
            crane: controller.or(hosts.first()).map_or(&crane.name, |it| &it.1.name).clone(),
            id: crane.number(),
            state: Level::Ok,
            host: None,
            desk: None,
            operator: None,
            watchers: Vec::new(),
            picture: Flow::Ok,
            control: None,
            miss_ratio: 0.0,
            causes: Vec::new(),
        };
        let outage =
            controller.is_none().then(|| why_no_host(&hosts, silent_hosts, !desks.is_empty()));
        // A desk knows all that its picture has lost, but of its commands only what a host has not passed on.
        let is_direct = desks.values().any(|it| it.at_host.is_some_and(|it| it.direct));
        for &(host, it) in &hosts {
            if it.connected || it.standing_by {
                row.add(&it.health, &host.name, [desks.is_empty(), !is_direct]);
            } else if controller.is_some() {
                row.causes
                    .push(Finding::new(Level::Warning, "unheard at a standby").at(&host.name));
            }
        }
        match (controller, &outage) {
            (Some((_, it)), _) if it.idle && desks.is_empty() => {
                row.picture = row.picture.min(Flow::Idle)
            }
            (_, Some(it)) if desks.is_empty() => {
                row.picture = if it.level == Level::Unknown { Flow::Unknown } else { Flow::Down }
            }
            _ => {}
        }
        row.host = controller.map(|it| it.0.name.clone());
        desks.iter().for_each(|(name, seat)| row.add_desk(name, seat));
        let is_unserved = |it: &Trouble| it.fault == Fault::DeskGetsNothing;
        if controller.is_some_and(|it| it.1.health.troubles.iter().any(is_unserved)) {
            row.add_hosts_complaint(desks.values().all(|it| it.own.is_some()) && !desks.is_empty());
        }
        row.keep_root_causes(outage);
        row
    }

    /// Takes in what a host or a desk says of the crane's streams, and whether that holds for its picture and its control.
    fn add(&mut self, health: &Health, machine: &str, [of_picture, of_control]: [bool; 2]) {
        self.miss_ratio = self.miss_ratio.max(health.miss_ratio);
        let of_path = |path| Finding::new(Level::Warning, format!("{path} down"));
        self.causes.extend(health.paths_down.iter().map(of_path));
        for Trouble { fault, stream, is_sent } in &health.troubles {
            let words = fault.name().replace('_', " ");
            let (flow, finding) = match fault {
                Fault::DeskGetsNothing => continue,
                Fault::Exposed | Fault::Degraded if !health.paths_down.is_empty() => continue,
                Fault::DeadlineMissed => (Flow::Lossy, Finding::new(Level::Fault, DEADLINE_MISSED)),
                Fault::Down => (Flow::Down, Finding::new(Level::Fault, STREAM_DOWN).at(machine)),
                Fault::Silent => {
                    (Flow::Down, Finding::new(Level::Fault, format!("{stream} {words}")))
                }
                _ if *fault < Fault::DeadlineMissed => (
                    Flow::Down,
                    Finding::new(Level::Fault, format!("{stream}: {words}")).at(machine),
                ),
                _ => (Flow::Ok, Finding::new(Level::Warning, words)),
            };
            self.causes.push(finding);
            match is_sent {
                true if of_control && flow < Flow::Ok => self.add_control(flow),
                false if of_picture => self.picture = self.picture.min(flow),
                _ => {}
            }
        }
    }

    fn add_control(&mut self, flow: Flow) {
        self.control = Some(self.control.map_or(flow, |it| it.min(flow)));
    }

    fn add_desk(&mut self, name: &str, Seat { own, at_host, drives }: &Seat) {
        let mode = own.map(|it| it.0.mode).or(at_host.and_then(|it| it.mode));
        let controls = mode.map_or(*drives, |it| it == Mode::Control);
        // A desk that is cut off does not know that it has been displaced.
        if controls && (self.desk.is_none() || *drives) {
            self.watchers.extend(self.desk.replace(name.into()));
            self.operator = at_host.and_then(|it| it.operator.clone());
        } else {
            self.watchers.push(name.into());
        }
        let Some((OwnCrane { black, sends, is_idle, .. }, health)) = own else {
            self.causes.push(Finding::new(Level::Unknown, DESK_IS_SILENT).at(name));
            self.picture = self.picture.min(Flow::Unknown);
            return controls
                .then_some(Flow::Unknown)
                .into_iter()
                .for_each(|it| self.add_control(it));
        };
        self.add(health, name, [true, controls]);
        if black.is_some() {
            self.causes.push(Finding::new(Level::Fault, DESK_IS_BLACK).at(name));
        }
        let picture = if *is_idle { Flow::Idle } else { Flow::Ok };
        self.picture = self.picture.min(black.map_or(picture, |_| Flow::Black));
        if controls {
            // Through a host, a desk's commands are up although the host does not hear the crane.
            let works = *sends && *black != Some(Fault::Down);
            self.add_control(if works { Flow::Ok } else { Flow::Down });
            self.causes.extend((!sends).then(|| Finding::new(Level::Fault, STREAM_DOWN).at(name)));
        }
    }

    /// The host says that a desk gets nothing. It says that too of a direct driver that it only does not hear.
    fn add_hosts_complaint(&mut self, all_desks_answer: bool) {
        if let Some(it) = self.causes.iter_mut().find(|it| it.cause == DESK_IS_SILENT) {
            it.level = Level::Fault;
        } else if !all_desks_answer {
            self.causes.push(Finding::new(Level::Fault, DESK_IS_BLACK));
        } else if self.picture > Flow::Black {
            self.causes.push(Finding::new(Level::Warning, "desk unheard at its host"));
        }
    }

    /// Drops the faults that only follow from another. That one then counts as a fault.
    fn keep_root_causes(&mut self, outage: Option<Finding>) {
        self.causes.extend(outage);
        // One desk that does not answer explains nothing that another machine has said.
        let is_linked = |it: &Finding| it.level <= Level::Unknown && it.cause != DESK_IS_SILENT;
        let linked = self.causes.iter().filter(|it| is_linked(it));
        let (root, level) =
            (linked.clone().map(Finding::depth).min(), linked.map(|it| it.level).min());
        self.causes.retain(|it| !is_linked(it) || Some(it.depth()) == root);
        self.causes
            .iter_mut()
            .filter(|it| is_linked(it))
            .for_each(|it| it.level = level.unwrap_or(it.level));
        self.causes.sort_by_key(|it| it.level);
        self.state = self.causes.first().map_or(Level::Ok, |it| it.level);
        let mut seen = BTreeSet::new();
        self.causes.retain(|it| seen.insert((it.cause.clone(), it.machine.clone())));
    }
}

/// A machine of another release tells as little as one that is silent, but it has answered.
fn name_other_releases<'a>(
    findings: impl Iterator<Item = &'a mut Finding>,
    hosts: &[Answer<Summary>],
    desks: &[Answer<Summary>],
) {
    let is_other =
        |it: &Answer<Summary>| it.1.as_ref().is_err_and(|it| it.kind() == ErrorKind::Unsupported);
    let others = hosts.iter().chain(desks).filter(|it| is_other(it));
    let others = BTreeSet::from_iter(others.map(|it| &it.0.name));
    let all_hosts_answer = hosts.iter().all(|it| it.1.is_ok() || is_other(it));
    for finding in findings.filter(|it| [HOST_IS_SILENT, DESK_IS_SILENT].contains(&&*it.cause)) {
        if finding.machine.as_ref().map_or(all_hosts_answer, |it| others.contains(it)) {
            finding.cause = OTHER_RELEASE.into();
        }
    }
}

/// For a crane that no host which answers has and hears.
fn why_no_host(
    hosts: &[(&Machine, &CraneSummary)],
    silent_hosts: &[&Machine],
    has_desks: bool,
) -> Finding {
    let waits = hosts.iter().any(|it| it.1.waits_for_take).then_some(&None);
    let heard = waits.or(hosts.iter().find(|it| it.1.standing_by).map(|it| &it.1.controller));
    match heard {
        None if hosts.is_empty() && silent_hosts.is_empty() => {
            Finding::new(Level::Fault, "no host lists it")
        }
        None if hosts.is_empty() => Finding::new(Level::Unknown, HOST_IS_SILENT),
        Some(None) if has_desks => Finding::new(Level::Fault, "no host has taken it"),
        Some(None) => Finding::new(Level::Warning, "no host has taken it"),
        Some(console) if silent_hosts.iter().any(|it| it.console == *console) => {
            Finding::new(Level::Unknown, HOST_IS_SILENT)
        }
        _ => Finding::new(Level::Fault, "crane down"),
    }
}

impl Finding {
    fn new(level: Level, cause: impl Into<String>) -> Self {
        Self { level, cause: cause.into(), machine: None }
    }

    fn at(self, machine: &str) -> Self {
        Self { machine: Some(machine.into()), ..self }
    }

    /// How far it is from a root cause. Each of these can follow from any before it.
    fn depth(&self) -> usize {
        [DESK_IS_BLACK, STREAM_DOWN, DEADLINE_MISSED]
            .iter()
            .position(|it| *it == self.cause)
            .map_or(0, |it| it + 1)
    }
}
