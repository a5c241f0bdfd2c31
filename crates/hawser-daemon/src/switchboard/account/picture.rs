//! The times in which a desk has a crane, and its applications get nothing of that.
//!
//! They are measured at the ports, so they are the operator's on either route, whichever connection has failed.

use hawser_proto::{Time, TimeDelta};

use crate::diagnosis::Fault;
use crate::log::{Event, wall_time};

/// A shorter time is not logged. An assignment or a drain takes less.
const LOGGED_FROM: TimeDelta = TimeDelta::from_millis(300);

#[derive(Default)]
pub(super) struct Picture {
    /// The desk's crane, and since when it has had that.
    crane: Option<(String, Time)>,
    black: Option<Black>,
}

struct Black {
    began: Time,
    cause: Fault,
    is_logged: bool,
}

/// One of the ports that bring a crane's streams.
#[derive(Clone, Copy)]
pub(in super::super) struct Sight<'a> {
    pub name: &'a str,
    pub deadline: TimeDelta,
    /// It shows an epoch of the crane.
    pub is_open: bool,
    pub fault: Option<Fault>,
    /// When its last message came, if it should never be idle.
    pub heard_at: Option<Time>,
    /// It has handed nothing over lately.
    pub is_idle: bool,
}

impl Picture {
    /// Why there is none, if the desk has a crane.
    pub fn fault(&self) -> Option<Fault> {
        self.black.as_ref().map(|it| it.cause)
    }

    /// Call it often, with the desk's crane. A time that begins now did so at `began`, unless a camera shows otherwise.
    pub fn update(
        &mut self,
        now: Time,
        crane: Option<&str>,
        (ports, began): (&[Sight<'_>], Time),
        mut log: impl FnMut(Event),
    ) {
        if crane != self.crane.as_ref().map(|it| &*it.0) {
            self.end(now, &mut log);
            self.crane = crane.map(|it| (it.into(), now));
        }
        let Some((crane, assigned_at)) = &self.crane else { return };
        let cameras = || ports.iter().filter_map(|it| Some((it.is_open, it.heard_at?)));
        match (fault_of(ports), &mut self.black) {
            (Some(cause), Some(black)) => black.cause = cause,
            (Some(cause), None) => {
                // A port of a camera that this crane lacks has had nothing since the assignment.
                let last = cameras().map(|it| it.1).filter(|it| it >= assigned_at).min();
                let of_cameras = last.or(cameras().next().map(|_| *assigned_at));
                let began = of_cameras.unwrap_or(now).min(began).max(*assigned_at);
                self.black = Some(Black { began, cause, is_logged: false });
            }
            // A new epoch is no picture yet.
            (None, Some(black)) if cameras().any(|it| it.0 && it.1 <= black.began) => {}
            (None, _) => return self.end(now, &mut log),
        }
        self.black.iter_mut().for_each(|it| it.log_start(now, crane, &mut log));
    }

    fn end(&mut self, now: Time, log: &mut impl FnMut(Event)) {
        let (Some(mut black), Some((crane, _))) = (self.black.take(), &self.crane) else { return };
        black.log_start(now, crane, log);
        if black.is_logged {
            let gap_ms = (now - black.began).as_micros() / 1_000;
            log(Event::BlackEnded { crane: crane.clone(), gap_ms });
        }
    }
}

impl Black {
    fn log_start(&mut self, now: Time, crane: &str, log: &mut impl FnMut(Event)) {
        if !self.is_logged && now - self.began >= LOGGED_FROM {
            self.is_logged = true;
            log(Event::Black {
                crane: crane.into(),
                began: wall_time(self.began),
                cause: self.cause,
            });
        }
    }
}

/// There is one if no stream reaches its application, or if one that is open and should never be idle does not.
fn fault_of(ports: &[Sight<'_>]) -> Option<Fault> {
    let open = || ports.iter().filter(|it| it.is_open);
    let none_works = open().all(|it| it.fault.is_some() || it.is_idle);
    let faults = open().filter_map(|it| it.fault).filter(|&it| none_works || it == Fault::Silent);
    faults.min().or((open().next().is_none() && !ports.is_empty()).then_some(Fault::Down))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Looks every 50 ms for four seconds, at a camera and at the port of one that the crane lacks. `state` gives the
    /// first one's fault, and whether it has had a message.
    fn gaps(state: impl Fn(u64) -> (Option<Fault>, bool)) -> Vec<(Fault, u64)> {
        let at = |ms| Time::default() + TimeDelta::from_millis(1_000 + ms);
        let lacked = Sight {
            name: "",
            deadline: TimeDelta::ZERO,
            is_idle: false,
            is_open: false,
            fault: Some(Fault::Down),
            heard_at: Some(at(0) - LOGGED_FROM),
        };
        let (mut picture, mut camera, mut lines) = (Picture::default(), lacked, Vec::new());
        for ms in (0..4_000).step_by(50) {
            let (fault, is_heard) = state(ms);
            let heard_at = if is_heard { Some(at(ms)) } else { camera.heard_at };
            camera = Sight { is_open: true, fault, heard_at, ..lacked };
            picture.update(at(ms), Some("crane"), (&[camera, lacked], at(ms)), |it| lines.push(it));
        }
        let gap = |pair: &[Event]| match pair {
            [Event::Black { cause, .. }, Event::BlackEnded { gap_ms, .. }] => (*cause, *gap_ms),
            other => panic!("{other:?}"),
        };
        lines.chunks(2).map(gap).collect()
    }

    #[test]
    fn a_gap_runs_from_the_last_message_to_the_next_and_a_short_one_is_not_logged() {
        let gaps = gaps(|ms| match ms {
            500..700 | 1_150..1_800 => (Some(Fault::Down), false),
            1_050..1_150 | 1_800..1_900 => (None, false),
            _ => (None, true),
        });
        assert_eq!(gaps, [(Fault::Down, 900)]);
    }

    #[test]
    fn a_dead_camera_is_one_gap_although_a_new_epoch_clears_its_alarm() {
        let gaps = gaps(|ms| match ms {
            550..1_500 | 2_000..3_000 => (None, false),
            1_500..2_000 | 3_000..3_500 => (Some(Fault::Silent), false),
            _ => (None, true),
        });
        assert_eq!(gaps, [(Fault::Silent, 3_000)]);
    }
}
