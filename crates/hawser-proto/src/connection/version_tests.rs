//! Ends that have different versions of control.

use hawser_trunk::Obstacle;
use hawser_wire::crypto::{Entropy, TAG_LEN};
use hawser_wire::{CONTROL_VERSION, DropReason, Role, Time, TimeDelta};

use super::initiator::{InitiatorState, Reply};
use super::responder::{Responder, Situation};
use crate::event_queue::EventQueue;
use crate::handshake::{Pair, WRONG_VERSION_COUNTS_FOR};
use crate::testing::example_config;
use crate::{ConnectionConfig, Handover};

/// The place of the byte that has the version and the intent.
const REQUEST: usize = 12;

struct Ends {
    now: Time,
    console: InitiatorState,
    crane: Responder,
    configs: [ConnectionConfig; 2],
}

impl Ends {
    fn new(handover: Option<Handover>) -> Self {
        let configs = [Role::Initiator, Role::Responder]
            .map(|role| ConnectionConfig { handover, ..example_config(role) });
        let (now, mut entropy) = (Time::default(), Entropy::new([1; 32]));
        let crane = Responder::new(now, &configs[1], Pair::all(&configs[1]), &mut entropy);
        let console = InitiatorState::new(&configs[0], Pair::all(&configs[0]).remove(0), entropy);
        Self { now, console, crane, configs }
    }

    /// The console calls, with this change to its request. Returns what each end makes of the other's message.
    fn call(
        &mut self,
        change: impl FnOnce(u8) -> u8,
    ) -> (Result<(), DropReason>, Result<Reply, DropReason>) {
        self.now += TimeDelta::from_secs(1);
        let (now, [own, config], events) = (self.now, &self.configs, &mut EventQueue::default());
        self.console.tick(now, own, None, false, events);
        let (pair, body) = (self.console.pair(), self.console.initiation(0).unwrap());
        let mut body = body[..body.len() - TAG_LEN].to_vec();
        body[REQUEST] = change(body[REQUEST]);
        body.extend(pair.secret.mac("initiation", &[&body]));
        let situation = Situation { now, config, session: None, wall: None, is_in_rush: false };
        let (_, at_crane) = self.crane.handle_initiation(situation, (0, pair.console), &body);
        let mut reply = Vec::new();
        self.crane.send_replies(now, false, |_, _, it| {
            reply = it.to_vec();
            it.len()
        });
        (at_crane, self.console.handle_reply(now, own, None, &reply, events))
    }

    fn obstacles(&self) -> [Option<Obstacle>; 2] {
        [self.crane.obstacle(self.now, 0), self.console.obstacle(self.now)]
    }
}

#[test]
fn no_request_of_another_version_has_an_effect_and_both_ends_name_the_cause() {
    let others = (0..=u8::MAX).filter(|it| it >> 4 != CONTROL_VERSION);
    for (request, handover) in others.flat_map(|it| [(it, None), (it, Some(Handover::default()))]) {
        let mut ends = Ends::new(handover);
        let before = (ends.crane.record_in_force(), ends.console.record());
        let (at_crane, at_console) = ends.call(|_| request);
        assert_eq!([at_crane.err(), at_console.err()], [Some(DropReason::WrongVersion); 2]);
        assert_eq!(ends.obstacles(), [Some(Obstacle::WrongVersion); 2], "{request:#x}");
        assert_eq!((ends.crane.record_in_force(), ends.console.record()), before);
    }
}

#[test]
fn the_ends_agree_as_soon_as_their_versions_do() {
    let mut ends = Ends::new(None);
    assert!(ends.call(|it| it + 0x10).1.is_err());
    assert!(matches!(ends.call(|it| it), (Ok(()), Ok(Reply::Agreed(_)))));
    assert_eq!(ends.console.obstacle(ends.now), None);
    assert_eq!(ends.crane.obstacle(ends.now + WRONG_VERSION_COUNTS_FOR, 0), None);
}
