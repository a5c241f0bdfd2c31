//! Merges the histories of a port's machines into one line for each thing that has happened.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use jiff::{SignedDuration, Timestamp};

use super::Machine;
use super::moves::{self, Hosts};
use crate::diagnosis::Fault;
use crate::incidents::{Entry, What};
use crate::log::{Action, Cause, Event, Incident};
use crate::switchboard::{self, Mode};

/// Two machines' lines within this time of each other may be about the same thing.
pub const CLOSE: SignedDuration = SignedDuration::from_secs(2);
/// What an end is called where its own name says nothing, or is not known.
const CRANE: &str = "the crane";
const ITS_DESK: &str = "its desk";
const ITS_HOST: &str = "its host";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Crane,
    Host,
    Desk,
}

/// One entry of one machine's history.
#[derive(Clone, Copy)]
pub struct Said<'a> {
    pub machine: &'a Machine,
    pub role: Role,
    pub began: Timestamp,
    pub ended: Timestamp,
    pub entry: &'a Entry,
}

pub struct Happening {
    pub began: Timestamp,
    pub machine: String,
    /// It is the same for all the cranes that one cause has hit.
    pub text: String,
    pub length: Length,
    /// There are none if it is about a whole host.
    pub cranes: BTreeSet<String>,
    /// An operator has asked for it, so a list for the whole port leaves it out.
    pub is_routine: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Length {
    None,
    Millis(u64),
    /// No end has been stored.
    Open,
}

/// The two ends of a connection.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Link {
    CraneHost,
    CraneDesk,
    HostDesk,
}

/// One gap, as the end that knows most has stored it.
struct Gap<'a> {
    said: Said<'a>,
    incident: &'a Incident,
    link: Link,
    /// The other end.
    peer: &'a str,
}

impl<'a> Said<'a> {
    pub fn event(&self) -> Option<&'a Event> {
        if let What::Logged(event) = &self.entry.what { Some(event) } else { None }
    }

    pub fn tell(&self, text: impl Into<String>) -> Happening {
        let (began, machine, cranes) = (self.began, self.machine.name.clone(), BTreeSet::new());
        Happening {
            began,
            machine,
            text: text.into(),
            length: Length::None,
            cranes,
            is_routine: false,
        }
    }
}

impl Link {
    /// That of the connection which an entry is about.
    fn of(said: &Said, crane: &str) -> Self {
        let peer = said.entry.peer.as_deref().unwrap_or_default();
        match said.role {
            Role::Crane | Role::Desk if peer.ends_with(".drive") => Self::CraneDesk,
            Role::Crane => Self::CraneHost,
            Role::Host if peer == crane => Self::CraneHost,
            _ => Self::HostDesk,
        }
    }

    fn ends(self) -> &'static str {
        match self {
            Self::CraneHost => "crane and host",
            Self::CraneDesk => "crane and desk",
            Self::HostDesk => "host and desk",
        }
    }
}

/// For one crane, oldest first. It has the starts, stops and drains of the hosts that have had that crane.
pub fn of_crane(crane: &Machine, said: &[Said], hosts: &Hosts) -> Vec<Happening> {
    let (mut all, controllers) = tell_crane(
        crane,
        said.iter().filter(|it| !moves::is_of_host(it)).copied().collect(),
        hosts,
    );
    let own =
        said.iter().filter(|it| moves::is_of_host(it) && controllers.contains(&*it.machine.name));
    all.extend(own.filter_map(of_process));
    all.sort_by_key(|it| it.began);
    all
}

/// For all these cranes, with one line for all that one cause has hit.
pub fn of_port(cranes: &[Machine], said: &[Said], hosts: &Hosts) -> Vec<Happening> {
    let mut by_crane =
        BTreeMap::from_iter(cranes.iter().map(|it| (it.lasting_name(), (it, Vec::new()))));
    for it in said {
        it.entry
            .crane
            .as_deref()
            .and_then(|name| by_crane.get_mut(name))
            .into_iter()
            .for_each(|(_, all)| all.push(*it));
    }
    let each = by_crane.into_values().flat_map(|(crane, said)| tell_crane(crane, said, hosts).0);
    let mut each = Vec::from_iter(each.filter(|it| !it.is_routine));
    each.sort_by_key(|it| it.began);
    let (mut all, mut open) = (Vec::<Happening>::new(), HashMap::<_, (usize, Timestamp)>::new());
    for it in each {
        match open.get_mut(&it.text).filter(|last| it.began.duration_since(last.1) <= CLOSE) {
            Some((index, last)) => {
                let group = &mut all[*index];
                (*last, group.length) = (it.began, group.length.max(it.length));
                group.cranes.extend(it.cranes);
                if group.machine != it.machine {
                    group.machine = "several".into();
                }
            }
            None => {
                open.insert(it.text.clone(), (all.len(), it.began));
                all.push(it);
            }
        }
    }
    all.extend(said.iter().filter(|it| moves::is_of_host(it)).filter_map(of_process));
    all.sort_by_key(|it| it.began);
    all
}

/// Also gives the hosts that have had the crane.
fn tell_crane<'a>(
    crane: &Machine,
    said: Vec<Said<'a>>,
    hosts: &Hosts<'a>,
) -> (Vec<Happening>, BTreeSet<&'a str>) {
    let name = crane.lasting_name();
    let mut gaps = gaps(name, &said, hosts);
    let moves = moves::of_crane(&said, hosts);
    // A desk has a connection to each host, but only one of those is its crane's.
    gaps.retain(|gap| {
        let last = moves.iter().rfind(|it| it.said.began <= gap.said.began);
        gap.said.role != Role::Desk
            || gap.link != Link::HostDesk
            || last.is_none_or(|it| it.to == gap.peer)
    });
    let mut all = Vec::new();
    for moved in &moves {
        let at = moved.said.began;
        let is_its = |gap: &mut Gap| {
            gap.link != Link::CraneDesk
                && gap.only_follows()
                && gap.said.began.duration_since(at) <= CLOSE
                && at.duration_since(gap.said.ended) <= CLOSE
        };
        let at_crane = gaps.extract_if(.., is_its).filter(|it| it.said.role == Role::Crane);
        let gap_ms = at_crane.map(|it| it.incident.gap_ms).max();
        let (length, text) =
            (gap_ms.map_or(Length::None, Length::Millis), moved.text(hosts, gap_ms));
        all.push(Happening { machine: moved.to.into(), length, ..moved.said.tell(text) });
    }
    let has_source = |gap: &Gap| gaps.iter().any(|it| it.link != gap.link && it.is_close_to(gap));
    all.extend(
        gaps.iter()
            .filter(|it| it.incident.cause != Cause::Upstream || !has_source(it))
            .map(Gap::tell),
    );
    all.extend(assignments(&said).into_iter().chain(black_times(&said)).chain(paths(name, &said)));
    all.extend(said.iter().filter_map(of_process));
    all.iter_mut().for_each(|it| it.cranes = [crane.name.clone()].into());
    (all, hosts.that_had(&moves, &said))
}

/// What needs no other machine's word.
fn of_process(said: &Said) -> Option<Happening> {
    Some(
        said.tell(match &said.entry.what {
            What::Started(None) => "starts".into(),
            What::Started(Some(_)) => "starts after a crash".into(),
            What::Stopped => "is stopped".into(),
            What::Logged(Event::Command(it)) => match it.action {
                Action::Drain => "is drained",
                Action::Undrain => "is drained no more",
                Action::Release => "releases the crane",
                _ => return None,
            }
            .into(),
            What::Logged(Event::Alarm { .. }) if said.role != Role::Desk => {
                "a camera is silent".to_owned()
            }
            What::Logged(_) => return None,
        }),
    )
}

/// A host also lists a desk as gone when that only follows its crane. So it is believed only about commands.
fn assignments(said: &[Said]) -> Vec<Happening> {
    use switchboard::Cause::{Assigned, Followed, Released};
    let (mut all, mut last) = (Vec::<Happening>::new(), HashMap::new());
    for it in said {
        let Some(Event::Desk { desk, mode, operator, cause, .. }) = it.event() else { continue };
        let desk = if it.role == Role::Desk { &it.machine.name } else { desk };
        if it.role == Role::Host && !matches!(cause, Assigned | Released) {
            continue;
        }
        let whom = operator.as_ref().map(|it| format!(" for {it:?}")).unwrap_or_default();
        let text = match (mode, cause) {
            (Some(Mode::Control), _) => format!("controls the crane{whom}"),
            (Some(_), Assigned | Followed) => format!("watches the crane{whom}"),
            (Some(_), _) => format!("only watches: {cause}"),
            (None, Assigned) => "goes to another crane".into(),
            (None, Released) => "is released".into(),
            (None, _) => format!("loses the crane: {cause}"),
        };
        let happening =
            Happening { machine: desk.clone(), is_routine: cause.is_command(), ..it.tell(text) };
        match last
            .get(desk)
            .filter(|(old, _)| old == mode)
            .map(|&(_, index)| &mut all[index] as &mut Happening)
        {
            // Only the host names the operator.
            Some(known)
                if it.began.duration_since(known.began) <= CLOSE && it.role == Role::Host =>
            {
                known.text = happening.text
            }
            Some(_) if *cause != Assigned || it.role == Role::Desk => {}
            _ => {
                last.insert(desk, (*mode, all.len()));
                all.push(happening);
            }
        }
    }
    all
}

fn black_times(said: &[Said]) -> Vec<Happening> {
    let (mut all, mut open) = (Vec::<Happening>::new(), HashMap::new());
    for it in said {
        match it.event() {
            Some(Event::Black { cause, .. }) => {
                open.insert(&it.machine.name, all.len());
                let text = match cause {
                    Fault::Down => "no picture: nothing arrives",
                    Fault::Silent => "no picture: a camera is silent",
                    Fault::DeadlineMissed => "no picture: its messages miss their deadline",
                    _ => "no picture: it does not reach the player",
                };
                all.push(Happening { length: Length::Open, ..it.tell(text) });
            }
            Some(&Event::BlackEnded { gap_ms, .. }) => {
                let length = Length::Millis(gap_ms);
                match open.remove(&it.machine.name) {
                    Some(index) => all[index].length = length,
                    None => all.push(Happening { length, ..it.tell("no picture") }),
                }
            }
            _ => {}
        }
    }
    all
}

/// Both ends of a path tell of it, and so may each of a crane's hosts. Other connections have paths of the same names.
fn paths(crane: &str, said: &[Said]) -> Vec<Happening> {
    let (mut all, mut last) = (Vec::new(), HashMap::<_, (_, &Said)>::new());
    for it in said {
        let (path, state) = match it.event() {
            Some(Event::PathDown { path }) => (path, "down"),
            Some(Event::PathUp { path }) => (path, "up"),
            _ => continue,
        };
        let link = Link::of(it, crane);
        let desk = match it.role {
            _ if link != Link::HostDesk => None,
            Role::Desk => Some(&it.machine.name),
            _ => it.entry.peer.as_ref(),
        };
        let key = (link, desk, path);
        let is_told = last.get(&key).is_some_and(|&(told, by)| {
            told == state
                && (by.machine.name == it.machine.name
                    || it.began.duration_since(by.began) <= CLOSE)
        });
        if !is_told {
            last.insert(key, (state, it));
            all.push(it.tell(match link {
                Link::CraneHost => format!("{path} {state}"),
                _ => format!("{path} {state} between {}", link.ends()),
            }));
        }
    }
    all
}

/// One for both ends' incidents.
fn gaps<'a>(crane: &str, said: &[Said<'a>], hosts: &Hosts<'a>) -> Vec<Gap<'a>> {
    let mut all = Vec::<Gap>::new();
    for &said in said {
        let (Some(Event::Incident(incident)), Some(peer)) = (said.event(), &said.entry.peer) else {
            continue;
        };
        let link = Link::of(&said, crane);
        let peer = match (said.role, link) {
            (_, Link::HostDesk) => hosts.name(peer),
            (Role::Crane, Link::CraneDesk) => ITS_DESK,
            (Role::Crane, _) => {
                incident.controller.as_deref().map_or(ITS_HOST, |it| hosts.name(it))
            }
            _ => CRANE,
        };
        let gap = Gap { said, incident, link, peer };
        match all.iter_mut().rfind(|it| it.is_other_end_of(&gap)) {
            Some(known) if gap.rank() < known.rank() => *known = gap,
            Some(_) => {}
            None => all.push(gap),
        }
    }
    all
}

impl Gap<'_> {
    fn is_close_to(&self, other: &Self) -> bool {
        self.said.began.duration_since(other.said.began).abs() <= CLOSE / 2
    }

    fn is_other_end_of(&self, other: &Self) -> bool {
        let faces = |one: &Self, other: &Self| {
            one.peer == other.said.machine.name || [CRANE, ITS_DESK, ITS_HOST].contains(&one.peer)
        };
        self.link == other.link
            && self.said.role != other.said.role
            && self.is_close_to(other)
            && faces(self, other)
            && faces(other, self)
    }

    /// Whether its cause says no more than that something happened elsewhere.
    fn only_follows(&self) -> bool {
        matches!(
            self.incident.cause,
            Cause::Handover | Cause::PeerRestarted | Cause::Upstream | Cause::Unknown
        )
    }

    /// The lowest is believed. An end knows best what it has done itself.
    fn rank(&self) -> (bool, bool, bool) {
        let cause = self.incident.cause;
        let is_own = matches!(cause, Cause::Stalled | Cause::Overloaded | Cause::Undelivered);
        (cause == Cause::Unknown, self.only_follows(), !is_own)
    }

    fn tell(&self) -> Happening {
        let Self { said, incident, peer, .. } = self;
        let end = if said.role == Role::Crane { CRANE } else { &said.machine.name };
        let why = match incident.cause {
            Cause::PathsDown => "all paths down".into(),
            Cause::PathsSlow => "all paths too slow".into(),
            Cause::PathsLossy => "all paths lossy".into(),
            Cause::OverCapacity => "more was sent than the paths carry".into(),
            Cause::Stalled => format!("{end} stood still"),
            Cause::PeerStalled => format!("{peer} stood still"),
            Cause::Overloaded => format!("{end} was overloaded"),
            Cause::PeerOverloaded => format!("{peer} was overloaded"),
            Cause::PeerRestarted => format!("{peer} restarted"),
            Cause::Handover => "a hand-over".into(),
            Cause::Upstream => "lost beyond the host".into(),
            Cause::Undelivered => format!("the application at {end} did not read"),
            Cause::NoEpoch => "a stream was not open at both ends".into(),
            Cause::Unknown => "cause unknown".to_owned(),
        };
        let ends = self.link.ends();
        Happening {
            length: Length::Millis(incident.gap_ms),
            ..said.tell(format!("gap between {ends}: {why}"))
        }
    }
}
