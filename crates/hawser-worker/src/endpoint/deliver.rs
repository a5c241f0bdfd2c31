//! Hands over the messages of connections that have had only sources, repairs and routine control packets.
//!
//! That is most of a receiver's input. It gives a connection nothing to send but hop receipts, and seldom moves a timer.
//! So it gets no visit.

use super::{ConnectionHandle, Driver, Endpoint, Slot};

impl Endpoint {
    /// Call it when a run or a mark has brought news.
    #[inline]
    pub(super) fn list_for_messages(&mut self, handle: ConnectionHandle) {
        if !std::mem::replace(&mut self.slots[handle.0].has_messages, true) {
            self.with_messages.push(handle);
        }
    }

    /// Call it after the turn's reading, so that no symbol is given up whose repair waits in another socket. It lists the
    /// connections that need a visit after all.
    pub(super) fn deliver(&mut self, driver: &mut impl Driver) {
        if self.with_messages.is_empty() {
            return;
        }
        let mut handles = std::mem::take(&mut self.with_messages);
        for (index, &handle) in handles.iter().enumerate() {
            self.fetch_deliveries(&handles, index);
            self.slots[handle.0].has_messages = false;
            if !self.deliver_to(driver, handle) {
                self.list(handle);
            }
        }
        handles.clear();
        self.with_messages = handles;
        driver.end_messages();
        // No connection is charged for that.
        self.read_clock(driver);
    }

    /// Returns whether that is all.
    fn deliver_to(&mut self, driver: &mut impl Driver, handle: ConnectionHandle) -> bool {
        let Slot { connection, is_listed, .. } = &mut self.slots[handle.0];
        if *is_listed
            || connection.has_more_than_deliveries()
            || !connection.has_peer(self.turn_began)
            || self.fair_queue.is_deferred(handle)
        {
            return false;
        }
        let (_span, old_hole) = (driver.span(handle).entered(), connection.next_delivery());
        if connection.has_deliveries() {
            driver.take_messages(handle, connection, &mut self.texts);
        }
        // A visit sends first, and an epoch's Stop must have the application's answer to its end.
        if connection.has_queued_events() {
            driver.take_events(handle, connection, &mut self.texts);
        }
        let has_receipts = connection.poll_receipts(self.clock, &mut self.trunks);
        let (hole, is_unfinished) = (connection.next_delivery(), connection.has_unfinished_poll());
        let is_all = is_unfinished || !connection.needs_visit();
        if has_receipts || hole != old_hole {
            let due = connection.next_wakeup();
            self.pace.holes.set(handle.0, hole);
            self.set_timer(handle, due);
        }
        if is_unfinished {
            self.fair_queue.end_slice(handle);
        }
        self.note_delivery(driver, handle);
        self.charge(driver, handle);
        is_all
    }
}
