//! What a host knows of each of its cranes' drives.

use hawser::stats::{Gap, Unserved};
use hawser_proto::{Time, TimeDelta};
use rustc_hash::FxHashMap;

use super::super::board::Board;
use super::{MISSES_EVERY, TELL_EVERY, Word};

/// What a host keeps for one crane.
#[derive(Default)]
pub(in super::super) struct Books {
    /// What its drivers have said that they lacked, indexed by the [`Direction`](hawser::Direction) at the desk.
    pub lacked: [TimeDelta; 2],
    /// What it has lacked of their commands, by its own word to this host.
    pub commands_lacked: TimeDelta,
    /// What its driver has last been told of that, and when.
    told: (TimeDelta, Time),
    /// The last driver in its record that was in this host's file.
    known_driver: Option<(u16, u64)>,
    /// Its last driver, unless that was meant to lose it, and whether that has lost it. An operator may still sit there.
    driver: Option<(u16, bool)>,
    changed_at: Time,
}

/// How a crane's desks are served.
#[derive(Clone, Copy, Default)]
pub(in super::super) struct Service {
    pub unserved: Option<Unserved>,
    /// Its driver's.
    pub gap: Option<Gap>,
}

impl Books {
    pub fn is_left(&self) -> bool {
        self.driver.is_some_and(|it| it.1)
    }

    /// Call it when the crane gets a driver, and with none when its session ends.
    pub fn set_driver(&mut self, now: Time, desk: Option<u16>) {
        (self.driver, self.changed_at) = (desk.map(|it| (it, false)), now);
    }

    /// What is reported meanwhile is from before its present drive, or was cut off by the change.
    pub fn changes_hands(&self, now: Time) -> bool {
        now - self.changed_at < TELL_EVERY
    }
}

impl Board {
    /// Call it often. It leaves out the cranes of which there is nothing to say.
    pub fn review_drives(&mut self, now: Time) -> FxHashMap<u16, Service> {
        let mut cranes = FxHashMap::<_, Service>::default();
        let driven = FxHashMap::from_iter(self.rules.drivers().map(|(crane, desk)| (desk, crane)));
        for (&number, desk) in &mut self.desks {
            let (served, driven) = (self.rules.assignment(number), driven.get(&number).copied());
            let own = served.map(|it| (it.crane, it.drives_directly()));
            let own = own.or(driven.map(|it| (it, self.rules.drives_directly(number))));
            desk.hearing.look(now, own, self.rules.hears_desk(number));
            let kind = Some(if desk.may_control { Unserved::Desk } else { Unserved::Watcher });
            for crane in desk.hearing.unserved(now) {
                let service = cranes.entry(crane).or_default();
                service.unserved = service.unserved.max(kind);
            }
            let driven = driven.filter(|&it| own.is_some_and(|own| own.0 == it));
            if let Some((crane, gap)) = driven.zip(desk.hearing.gap(now)) {
                cranes.entry(crane).or_default().gap = Some(gap);
            }
        }
        cranes
    }

    /// Call it before the rules have the claim of the same note.
    pub fn hear(&mut self, now: Time, number: u16, (word, sent_at): (Word, Time)) {
        let Some(desk) = self.desks.get_mut(&number) else { return };
        let Word { crane: last, is_new: was_new, .. } = desk.hearing.word();
        let lost = last.filter(|_| word.is_new);
        let lacked = desk.hearing.hear(now, (word, sent_at));
        if word.crane != last || (was_new && !word.is_new) {
            self.forget_driver(number, word.crane.or(lost));
        }
        let drives = |crane: &u16| self.rules.driver(*crane) == Some(number);
        if let Some(crane) = lost.and_then(|it| self.cranes.get_mut(&it)) {
            crane.books.driver.iter_mut().for_each(|it| it.1 |= it.0 == number);
        }
        if let Some(crane) = word.crane.filter(drives).and_then(|it| self.cranes.get_mut(&it))
            && !crane.books.changes_hands(now)
        {
            crane.books.lacked = [0, 1].map(|way| crane.books.lacked[way] + lacked[way]);
        }
    }

    /// Takes the driver in a crane's answer. A reload that has removed that desk has ended its drive on purpose.
    pub fn note_driver(&mut self, crane: u16, driver: Option<(u16, u64)>) {
        let (Some(crane), Some((desk, _))) = (self.cranes.get_mut(&crane), driver) else { return };
        if self.desks.contains_key(&desk) {
            crane.books.known_driver = driver;
        } else if crane.books.known_driver != driver {
            crane.books.driver = Some((desk, true));
        }
    }

    /// This desk was meant to give up each crane that it has driven, `but` for one.
    pub fn forget_driver(&mut self, desk: u16, but: Option<u16>) {
        let others = self.cranes.iter_mut().filter(|it| Some(*it.0) != but);
        others.for_each(|(_, it)| _ = it.books.driver.take_if(|it| it.0 == desk));
    }

    /// For a note to a desk: the crane that it drives through this host, and what that has lacked, in microseconds.
    pub fn tell_lacked(&mut self, now: Time, desk: u16) -> Option<(u16, u64)> {
        let crane = self.rules.driven(desk)?;
        let books = &mut self.cranes.get_mut(&crane)?.books;
        books.told = (books.commands_lacked, now);
        Some((crane, books.commands_lacked.as_micros()))
    }

    /// Whether that is due.
    pub fn has_lacked_more(&self, now: Time, desk: u16) -> bool {
        let books = self.rules.driven(desk).and_then(|it| self.cranes.get(&it)).map(|it| &it.books);
        books.is_some_and(|it| it.commands_lacked != it.told.0 && now - it.told.1 >= MISSES_EVERY)
    }
}
