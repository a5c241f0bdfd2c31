//! The input of connections that are still finding their peers, while a [rush](hawser_trunk::Rush) is on.
//!
//! A handshake costs as much as a hundred packets. If a thousand were done as they are read, the running connections'
//! messages would wait behind them for seconds. So they wait here, and get the time that the others leave.

use std::collections::VecDeque;

use hawser_wire::Time;
use hawser_wire::format::Kind;
use hawser_wire::format::trunk::RecordHead;
use rustc_hash::FxHashMap;

use super::route::Input;
use super::{ConnectionHandle, Driver, Endpoint};

/// The most inputs that wait for one connection. Each is repeated until it is answered, so the oldest is dropped.
const MOST_INPUTS: usize = 32;

/// Each with its bytes, oldest first.
type Inputs = VecDeque<(Input, Box<[u8]>)>;

#[derive(Default)]
pub(super) struct Newcomers {
    inputs: FxHashMap<ConnectionHandle, Inputs>,
    /// Each of those connections, and since when it has waited.
    order: VecDeque<(ConnectionHandle, Time)>,
}

impl Newcomers {
    #[inline]
    pub fn has(&self, handle: ConnectionHandle) -> bool {
        !self.order.is_empty() && self.inputs.contains_key(&handle)
    }

    /// The connection that has waited longest, and since when.
    pub fn first(&self) -> Option<(ConnectionHandle, Time)> {
        self.order.front().copied()
    }

    pub fn remove(&mut self, handle: ConnectionHandle) -> Inputs {
        let Some(inputs) = self.inputs.remove(&handle) else { return VecDeque::new() };
        let place = self.order.iter().position(|it| it.0 == handle);
        place.and_then(|it| self.order.remove(it));
        inputs
    }
}

impl Endpoint {
    /// Holds an input back if it is a newcomer's, and returns whether it has.
    pub(super) fn holds_back(
        &mut self,
        driver: &mut impl Driver,
        handle: ConnectionHandle,
        input: Input,
        bytes: &[u8],
    ) -> bool {
        let Input::Record(_, RecordHead { kind, .. }) = input else { return false };
        let connection = self.connection(handle);
        if !(self.rush.is_on(self.clock) && connection.may_wait_in_rush(self.turn_began, kind)) {
            if kind == Kind::Control {
                self.admit_early(driver, handle);
            }
            return false;
        }
        let Newcomers { inputs, order } = &mut self.newcomers;
        let inputs = inputs.entry(handle).or_insert_with(|| {
            order.push_back((handle, self.clock));
            VecDeque::new()
        });
        inputs.push_back((input, bytes.into()));
        if inputs.len() > MOST_INPUTS {
            inputs.pop_front();
            self.drops.overflowed += 1;
        }
        true
    }

    /// Call it before a packet that has a number on its path, and so must not overtake.
    pub(super) fn admit_early(&mut self, driver: &mut impl Driver, handle: ConnectionHandle) {
        if self.newcomers.has(handle) {
            self.admit(driver, handle);
            self.list(handle);
        }
    }

    /// Gives a connection all that has been held back for it.
    pub(super) fn admit(&mut self, driver: &mut impl Driver, handle: ConnectionHandle) {
        for (input, bytes) in self.newcomers.remove(handle) {
            _ = self.handle_input(driver, handle, input, &bytes);
            self.end_step(driver, handle);
        }
    }
}
