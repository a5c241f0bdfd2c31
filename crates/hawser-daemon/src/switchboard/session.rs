//! One session of a crane or a desk with this host. An assignment names those that it was given in, and ends with them.

use std::sync::{Arc, Weak};

/// Only the adapter of its connection has it. It ends when that drops it.
#[derive(Default)]
pub(super) struct Session(Arc<()>);

/// Names a session, and cannot keep it from ending. The default names none.
#[derive(Clone, Default)]
pub(super) struct SessionName(Weak<()>);

impl Session {
    pub fn name(&self) -> SessionName {
        SessionName(Arc::downgrade(&self.0))
    }
}

impl SessionName {
    pub fn has_ended(&self) -> bool {
        self.0.strong_count() == 0
    }
}
