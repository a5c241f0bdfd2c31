//! What a crane's connection to its host may use of each link, while a desk's own connection shares them.
//!
//! Two congestion controllers would take a link in turns, and the driver's video would miss 2 to 5% in a cut. See
//! `journal/decisions/ceiling-beside-a-drive.md`.

use hawser_wire::{Rate, Role, Time, TimeDelta};

use super::Connection;

/// It gets one part in so many of the quickest path,
const PARTS: u64 = 3;
/// and no more than this of each other, since the driver needs those after a cut.
const OF_OTHERS: Rate = Rate(2_000_000);

impl Connection {
    /// At a crane: holds both directions to the ceiling, or lifts that. It lasts through all sessions, and each host is told.
    pub fn set_driven(&mut self, now: Time, is_driven: bool) {
        if std::mem::replace(&mut self.is_driven, is_driven) != is_driven {
            self.follow_ceiling(now, None);
            self.tell_soon(now);
        }
    }

    /// Call it for each control packet, with what that says if it is the newest.
    pub(super) fn follow_ceiling(&mut self, now: Time, peer_is_driven: Option<bool>) {
        let own = (self.config.role == Role::Responder).then_some(self.is_driven);
        let Some((session, is_driven)) = self.session.as_mut().zip(own.or(peer_is_driven)) else {
            return;
        };
        if std::mem::replace(&mut session.is_driven, is_driven) != is_driven {
            (0..self.config.paths.len()).for_each(|path| self.set_ceiling(now, path));
            self.session.iter_mut().for_each(|it| self.senders.reallocate(now, it));
            self.has_changed = true;
        }
    }

    /// The quickest path is that of the files, and not of the moment: a radio must not get its share in a cut.
    pub(super) fn ceiling(&self, path: usize) -> Option<Rate> {
        let (session, paths) = (self.session.as_ref()?, &self.config.paths);
        let rate = paths[path].rate.min(session.agreement.offer.paths[path].rate);
        if !session.is_driven {
            return Some(rate);
        }
        let claimed = |&it: &usize| (paths[it].min_delay == TimeDelta::ZERO, paths[it].min_delay);
        let share = Rate(rate.0 / PARTS);
        Some(if (0..paths.len()).min_by_key(claimed) == Some(path) {
            share
        } else {
            share.min(OF_OTHERS)
        })
    }

    fn set_ceiling(&mut self, now: Time, index: usize) {
        let Some((rate, session)) = self.ceiling(index).zip(self.session.as_mut()) else { return };
        let path = &mut session.paths[index];
        path.set_ceiling(rate);
        if !session.is_driven {
            path.forget_congestion(now);
        }
    }
}
