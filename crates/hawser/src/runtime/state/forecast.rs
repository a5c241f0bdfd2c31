//! What an edit of a crane's file will do to its controller, for whoever writes that file.

use hawser_proto::{Console, ControlRecord, Standing, Term};

use super::line::List;
use crate::config::PeerSettings;

impl PeerSettings {
    /// Who has the crane with its `new` settings, if `controller` had it with these.
    #[doc(hidden)]
    pub fn standing_after_edit(&self, new: &Self, controller: Console) -> Standing {
        let standing = Standing::Held(controller);
        let record = ControlRecord { term: Term(1), standing, ..ControlRecord::default() };
        List::of(new).record(&List::of(self).line(record)).standing
    }
}
