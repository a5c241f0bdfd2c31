//! Why a crane went from one host to another. Each reason needs a machine's own word.

use std::collections::{BTreeSet, HashMap};

use jiff::Timestamp;

use super::Machine;
use super::timeline::{CLOSE, Role, Said};
use crate::incidents::What;
use crate::log::{Action, Event};

/// No takeover comes after a shorter silence, and no drain makes so long a one.
const SILENCE_MS: u64 = 400;

/// What the hosts say of themselves.
pub struct Hosts<'a> {
    /// By their names as consoles.
    names: HashMap<&'a str, &'a str>,
    /// The starts, stops and drains of each, oldest first.
    lives: HashMap<&'a str, Vec<Said<'a>>>,
    /// Those that have not answered.
    silent: BTreeSet<&'a str>,
}

pub struct Move<'a> {
    pub said: Said<'a>,
    pub to: &'a str,
    from: Option<&'a str>,
    is_commanded: bool,
}

/// Whether it is about a whole host, and no one crane.
pub fn is_of_host(said: &Said) -> bool {
    said.role == Role::Host && said.entry.crane.is_none()
}

/// `said` is about one crane, and oldest first.
pub fn of_crane<'a>(said: &[Said<'a>], hosts: &Hosts<'a>) -> Vec<Move<'a>> {
    let (mut moves, mut controller) = (Vec::new(), None);
    for &it in said {
        let Some(Event::Controller { console }) = it.event() else { continue };
        let to = console.as_deref().map(|it| hosts.name(it));
        // Any other host only passes on what it has heard, and may be late. But one that has had the crane knows that it has
        // lost it, and nobody else tells of the hosts that do not answer.
        let is_only_word = to.is_some_and(|to| hosts.silent.contains(to))
            && controller
                .is_some_and(|from| from == it.machine.name || hosts.silent.contains(from));
        if it.role == Role::Host && to.is_some_and(|to| to != it.machine.name) && !is_only_word {
            controller = controller.or(to);
            continue;
        }
        let from = std::mem::replace(&mut controller, to);
        let Some(to) = to.filter(|_| from != to) else { continue };
        let is_command = |other: &Said| {
            let is_take =
                matches!(other.event(), Some(Event::Command(it)) if it.action != Action::Release);
            is_take
                && other.machine.name == to
                && other.began.duration_since(it.began).abs() <= CLOSE
        };
        moves.push(Move { said: it, to, from, is_commanded: said.iter().any(is_command) });
    }
    moves
}

impl Move<'_> {
    /// `gap_ms` is that which the crane itself has stored.
    pub fn text(&self, hosts: &Hosts, gap_ms: Option<u64>) -> String {
        let Some(from) = self.from else { return "gets the crane".into() };
        if self.is_commanded {
            return format!("takes the crane from {from}, by a command");
        }
        let of_crane = gap_ms.filter(|&it| it >= SILENCE_MS).map(|_| "had fallen silent");
        let why = hosts.why_left(from, self.to, self.said.began).or(of_crane);
        format!("takes over from {from}, which {}", why.unwrap_or("does not say why"))
    }
}

impl<'a> Hosts<'a> {
    pub fn new(machines: &'a [Machine], said: &[Said<'a>], silent: BTreeSet<&'a str>) -> Self {
        let names = machines.iter().filter_map(|it| Some((it.console.as_deref()?, &*it.name)));
        let mut lives = HashMap::<_, Vec<_>>::new();
        for it in said.iter().filter(|it| is_of_host(it)) {
            lives.entry(&*it.machine.name).or_default().push(*it);
        }
        Self { names: names.collect(), lives, silent }
    }

    pub fn name(&self, console: &'a str) -> &'a str {
        self.names.get(console).copied().unwrap_or(console)
    }

    /// A crane with no standby has no moves, and only its own host tells of it.
    pub fn that_had(&self, moves: &[Move<'a>], said: &[Said<'a>]) -> BTreeSet<&'a str> {
        let is_own = |it: &&Said| {
            it.role == Role::Host && !matches!(it.event(), Some(Event::Controller { .. }))
        };
        let with_news = said.iter().filter(is_own).map(|it| &*it.machine.name);
        moves.iter().map(|it| it.to).chain(with_news).collect()
    }

    fn why_left(&self, host: &str, to: &str, at: Timestamp) -> Option<&'static str> {
        let life = self.lives.get(host).map_or(&[][..], Vec::as_slice);
        // Its last sign of life was before the move, and its next start was not long before that.
        let has_crashed = life.iter().any(|it| {
            let What::Started(Some(alive)) = &it.entry.what else { return false };
            alive.parse().is_ok_and(|alive: Timestamp| alive <= at)
                && at.duration_since(it.began) <= CLOSE
        });
        let is_drain = |it: &Said| matches!(it.event(), Some(Event::Command(it)) if it.action == Action::Drain);
        // A drain's line is written when that has begun, and may come just after its first move.
        let last = life.iter().rfind(|it| {
            it.began <= at || (is_drain(it) && it.began.duration_since(at) <= CLOSE / 2)
        });
        match last {
            Some(it) if is_drain(it) => Some("was drained"),
            Some(it) if matches!(it.entry.what, What::Stopped) => Some("was stopped"),
            _ if has_crashed => Some("had crashed"),
            // Only the new host knows of a command.
            _ if self.silent.contains(to) => None,
            _ => last.map(|_| "had stalled or lost touch"),
        }
    }
}
