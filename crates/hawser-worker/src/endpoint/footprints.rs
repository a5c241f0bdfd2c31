//! Fetches a connection's state in one batch before each kind of work, and if it can while the one before is served.
//!
//! A run touches about sixty cache lines, which lie five pointers deep, and a thread that has slept has none of them.

use hawser_wire::{Footprint, MAX_PATHS};

use super::{ConnectionHandle, Driver, Endpoint, Slot};

/// What seldom moves is noted again after so many uses.
const NOTE_EVERY: u8 = 16;

/// What a connection's last work of each kind has touched.
#[derive(Default)]
pub(super) struct Footprints {
    /// Of the stream with this tag, for both.
    tag: u8,
    stream: Lasting,
    delivery: Lasting,
    /// Where that stream's next symbols go.
    window: Footprint,
    paths: [Lasting; MAX_PATHS],
    pub control_packet: Footprint,
    pub tick: Footprint,
    visit: Lasting,
}

#[derive(Default)]
struct Lasting {
    footprint: Footprint,
    uses_left: u8,
}

impl Lasting {
    /// Counts a use, and lets `note` begin afresh if that is due.
    #[inline]
    fn renew(&mut self, note: impl FnOnce(&mut Footprint)) {
        if self.uses_left == 0 {
            self.uses_left = NOTE_EVERY;
            self.footprint.clear();
            note(&mut self.footprint);
        }
        self.uses_left -= 1;
    }
}

impl Endpoint {
    /// Call it before the item with this `index` gets its records. `whose` gives an item's connection and path.
    #[inline]
    pub(super) fn fetch_runs<T>(
        &self,
        items: &[T],
        index: usize,
        whose: impl Fn(&T) -> (ConnectionHandle, usize),
    ) {
        fetch_next(items, index, |item| {
            let (handle, path) = whose(item);
            let Footprints { stream, window, paths, .. } = &self.slots[handle.0].footprints;
            [&stream.footprint, &paths[path % MAX_PATHS].footprint, window]
        });
    }

    /// The same before a connection hands its messages over.
    pub(super) fn fetch_deliveries(&self, handles: &[ConnectionHandle], index: usize) {
        if hawser_wire::trial(11) { return; }
        fetch_next(handles, index, |handle| {
            let Footprints { stream, delivery, .. } = &self.slots[handle.0].footprints;
            [&stream.footprint, &delivery.footprint]
        });
    }

    /// Call it after a run of the stream with this `tag`.
    pub(super) fn note_run(&mut self, handle: ConnectionHandle, path: usize, tag: u8) {
        let Slot { connection, footprints, has_messages, .. } = &mut self.slots[handle.0];
        if std::mem::replace(&mut footprints.tag, tag) != tag {
            footprints.stream.uses_left = 0;
        }
        footprints.stream.renew(|it| connection.note_receiver(tag, it));
        footprints.paths[path % MAX_PATHS].renew(|it| connection.note_incoming(path, tag, it));
        if *has_messages {
            footprints.window.clear();
            connection.note_window(tag, &mut footprints.window);
        }
    }

    /// Call it before a connection is served.
    pub(super) fn fetch_visit(&mut self, driver: &impl Driver, handle: ConnectionHandle) {
        let Slot { connection, footprint: frame, footprints, .. } = &mut self.slots[handle.0];
        let Footprints { stream, delivery, visit, .. } = &*footprints;
        if hawser_wire::trial(6) { return; }
        let all = [&visit.footprint, &stream.footprint, &delivery.footprint];
        all.into_iter().chain([&*frame]).for_each(Footprint::prepare);
        all.into_iter().for_each(Footprint::fetch);
        footprints.visit.renew(|it| {
            connection.note_visit(it);
            driver.note_visit(handle, it);
        });
        if connection.may_transmit(self.clock) {
            frame.fetch();
        }
    }

    /// Call it after a delivery.
    pub(super) fn note_delivery(&mut self, driver: &impl Driver, handle: ConnectionHandle) {
        let Slot { connection, footprints, .. } = &mut self.slots[handle.0];
        footprints.delivery.renew(|it| {
            connection.note_delivery(footprints.tag, it);
            driver.note_footprint(handle, it);
        });
    }
}

#[inline(always)]
fn fetch_next<'a, T, const N: usize>(
    items: &[T],
    index: usize,
    footprints: impl Fn(&T) -> [&'a Footprint; N],
) {
    if index == 0 {
        for item in items {
            footprints(item).into_iter().for_each(Footprint::prepare);
        }
    }
    for item in items.iter().take(index + 2).skip(if index == 0 { 0 } else { index + 1 }) {
        footprints(item).into_iter().for_each(Footprint::fetch);
    }
}
