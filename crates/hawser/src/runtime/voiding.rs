//! When the messages that an application has not read yet must become losses.
//!
//! An application reads its streams in turn. So before it hears on one of them that control has changed, none may
//! have a message of the old controller left. That is a console, or a desk behind a console's switchboard.

use std::cell::Cell;

use hawser_proto::{Connection, ConnectionEvent, Console, Role, Scope};
use slab::Slab;

use super::stream::Stream;
use crate::config::Direction;

/// Follows who is at the far end of one connection.
pub(super) struct Voiding {
    /// Only a responder has a controller.
    role: Role,
    /// The one that the streams were last told of. A stream that starts is told of it again.
    controller: Cell<Option<Option<Console>>>,
}

impl Voiding {
    pub fn new(role: Role) -> Self {
        Self { role, controller: Cell::default() }
    }

    /// Gives `void` each receive stream whose unread messages must not outlast `event`.
    pub fn follow(
        &self,
        (scope, event): (Scope, ConnectionEvent),
        connection: &Connection,
        streams: &Slab<Stream>,
        void: impl FnMut(&Stream),
    ) {
        let received =
            || streams.iter().map(|it| it.1).filter(|it| it.direction == Direction::Receive);
        match (scope, event) {
            (_, ConnectionEvent::Controller(console))
                if self.role == Role::Responder
                    && self.controller.replace(Some(console)) != Some(console) =>
            {
                received().for_each(void);
            }
            (Scope::Stream(id), ConnectionEvent::NewEpoch(epoch)) => {
                let origin = connection.has_origin(id).then(|| epoch.origin());
                let is_of_another =
                    |it: &&Stream| it.origin.get().zip(origin).is_some_and(|(old, new)| old != new);
                received().filter(is_of_another).for_each(void);
                received().filter(|it| it.id == id).for_each(|it| it.origin.set(origin));
            }
            _ => {}
        }
    }
}
