//! The receive streams that have gone while frames still waited for their application.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use hawser::now;
use hawser_proto::{Time, TimeDelta};
use parking_lot::Mutex;

use super::egress::Egress;

/// How long an application may take to become reachable, or to make room.
const WAIT_FOR: TimeDelta = TimeDelta::from_secs(60);

/// By [output](Egress::output), each with the end of its wait. All workers share them, since a successor may run on any.
#[derive(Clone, Default)]
pub(crate) struct Parting(Arc<Mutex<HashMap<Output, (Egress, Time)>>>);

type Output = (SocketAddr, u32);

impl Parting {
    pub(super) fn add(&self, mut egress: Egress) {
        if let Some(output) = egress.output().filter(|_| !egress.finish()) {
            self.0.lock().entry(output).or_insert((egress, now() + WAIT_FOR));
        }
    }

    pub(super) fn take_predecessor(&self, egress: &Egress) -> Option<Egress> {
        let mut all = self.0.lock();
        all.values_mut().for_each(|(old, _)| old.give_way_to(egress));
        all.retain(|_, (old, _)| old.output().is_some());
        let output = egress.output()?;
        all.remove(&output).map(|(it, _)| it)
    }

    pub(super) fn maintain(&self) {
        if let Some(mut all) = self.0.try_lock() {
            all.retain(|_, (egress, until)| !egress.finish() && now() < *until);
        }
    }
}
