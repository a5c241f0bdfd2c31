//! Where a responder hears the consoles that stand by. Each may reach other relays than the controller does.

use std::net::SocketAddr;

use hawser_wire::{Console, Time, TimeDelta};

/// A console that stands by calls four times a second, through each of its relays.
const MISSED_AFTER: TimeDelta = TimeDelta::from_secs(2);

/// One entry for each listed console.
#[derive(Default)]
pub struct Spares(Vec<Spare>);

struct Spare {
    console: Console,
    /// The relay that is kept for it, and when that last brought one of its records.
    heard: Option<(SocketAddr, Time)>,
}

impl Spares {
    pub fn list(&mut self, consoles: impl Iterator<Item = Console>) {
        let heard = |console| self.0.iter().find(|it| it.console == console)?.heard;
        self.0 = consoles.map(|console| Spare { console, heard: heard(console) }).collect();
    }

    /// Another relay than the last is taken only if it `is_held_anyway`, or if the last has brought nothing for a while.
    pub fn hear(&mut self, now: Time, console: Console, relay: SocketAddr, is_held_anyway: bool) {
        let gives_way =
            |(last, at): (_, Time)| is_held_anyway || last == relay || now > at + MISSED_AFTER / 2;
        if let Some(spare) = self.0.iter_mut().find(|it| it.console == console)
            && spare.heard.is_none_or(gives_way)
        {
            spare.heard = Some((relay, now));
        }
    }

    /// The relay that leads to each console but the controller, if one is known to.
    pub fn relays(
        &self,
        now: Time,
        controller: Option<Console>,
    ) -> impl Iterator<Item = Option<SocketAddr>> {
        let spares =
            self.0.iter().filter(move |it| self.0.len() > 1 && Some(it.console) != controller);
        spares.map(move |it| it.heard.filter(|it| now - it.1 <= MISSED_AFTER).map(|it| it.0))
    }
}
