//! For a binding that takes messages before its own application wants them, as `hawsersrc` does.

use std::ops::Range;

use hawser_proto::Epoch;

use super::{State, Stream};
use crate::now;

impl Stream {
    /// How often its unread messages have become losses because control may have changed. A message that was taken
    /// at [a lower count](crate::Message::voidings) must not be passed on.
    #[doc(hidden)]
    pub fn voidings(&self) -> u64 {
        let State { unread, feed, .. } = &mut *self.lock();
        feed.iter_mut().for_each(|it| _ = it.follow_voiding(unread, now()));
        unread.voidings
    }

    /// Tells a service that these messages were taken, but not passed on. It counts and logs them as lost, and tells
    /// the next program. Call it just before [`close`](Self::close). Returns false if no service was told.
    #[doc(hidden)]
    pub fn give_back(&self, unused: &[(Epoch, Range<u64>)]) -> bool {
        self.peer().service().is_some_and(|it| it.give_back(self, unused))
    }
}
