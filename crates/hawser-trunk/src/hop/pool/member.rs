//! What one end knows of one relay of its pool.

use hawser_wire::{Time, TimeDelta};

use super::{FAILOVER_AFTER, REPLACE_AFTER};
use crate::RelayAddress;
use crate::hop::client::{ClientContext, HopClient};
use crate::hop::order;
use crate::hop::trunks::Trunks;

/// How long a relay that answers but does not deliver is the last choice. The time doubles with
/// each failure, up to [`LONGEST_BACK_OFF`].
const FIRST_BACK_OFF: TimeDelta = TimeDelta::from_secs(30);
const LONGEST_BACK_OFF: TimeDelta = TimeDelta::from_secs(1_000);
/// The least for one that has proved to be sick or to lie. Each return to it costs a second or more on a bad path.
pub const SICK_BACK_OFF: TimeDelta = TimeDelta::from_secs(300);

pub struct Member {
    pub relay: RelayAddress,
    pub wanted: bool,
    /// Present while this relay is wanted, and for a while after that.
    pub client: Option<Box<HopClient>>,
    /// When the client was made, and the last tick at which it was wanted.
    pub wanted_since: Time,
    pub wanted_until: Time,
    /// When it was last called while it was silent.
    pub called_at: Time,
    /// Whether the configuration still lists this relay. An unlisted relay is kept while it is the
    /// active one.
    pub listed: bool,
    pub back_off_until: Time,
    pub back_off_for: TimeDelta,
    pub sick_until: Time,
    /// Until when it carries no Initiation, because the peer fell silent when the initiator moved to it.
    pub doubted_until: Time,
}

/// What is wrong with a relay. The most serious fault comes first, so the derived order sorts the
/// best relay first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Faults {
    pub silent: bool,
    pub peer_absent: bool,
    pub refusing: bool,
    pub refusing_urgent: bool,
    pub back_off_left: TimeDelta,
}

impl Member {
    pub fn new(relay: RelayAddress) -> Self {
        Self {
            relay,
            wanted: false,
            client: None,
            wanted_since: Time::default(),
            called_at: Time::default(),
            wanted_until: Time::default(),
            listed: true,
            back_off_until: Time::default(),
            back_off_for: TimeDelta::ZERO,
            sick_until: Time::default(),
            doubted_until: Time::default(),
        }
    }

    pub fn want(&mut self, now: Time, context: &ClientContext, trunks: &mut Trunks) {
        (self.wanted, self.wanted_until) = (true, now);
        self.client.get_or_insert_with(|| {
            self.wanted_since = now;
            Box::new(HopClient::new(now, self.relay.address, context, trunks))
        });
    }

    /// Whether it was first called so lately that it may yet prove usable.
    pub fn is_new(&self, now: Time) -> bool {
        now - self.wanted_since < REPLACE_AFTER
            && self.client.as_ref().is_some_and(|it| !it.status.refusing)
    }

    /// Whether it answers, and has room.
    pub fn is_open(&self, now: Time) -> bool {
        self.client
            .as_ref()
            .is_some_and(|it| it.heard_within(now, REPLACE_AFTER) && !it.status.refusing)
    }

    pub fn has_peer(&self, now: Time) -> bool {
        self.is_open(now) && self.client.as_ref().is_some_and(|it| it.status.peer_present)
    }

    pub fn is_trusted(&self, now: Time) -> bool {
        self.has_peer(now) && self.back_off_until <= now
    }

    pub fn short_name(&self) -> u32 {
        order::short_name(&self.relay.name)
    }

    pub fn back_off(&mut self, now: Time) {
        if self.back_off_until <= now {
            self.back_off_for = (self.back_off_for * 2).clamp(FIRST_BACK_OFF, LONGEST_BACK_OFF);
        }
        self.back_off_until = now + self.back_off_for;
    }

    /// Its fault is proved, so it must not be preferred to a relay that is only blamed.
    pub fn keep_out(&mut self, now: Time) {
        self.back_off_for = self.back_off_for.max(SICK_BACK_OFF);
        self.back_off_until = now + self.back_off_for;
        self.sick_until = self.back_off_until;
    }

    pub fn faults(&self, now: Time) -> Option<Faults> {
        let client = self.client.as_ref()?;
        Some(Faults {
            silent: client.has_failed || !client.heard_within(now, FAILOVER_AFTER),
            peer_absent: !client.status.peer_present,
            refusing: client.status.refusing || !self.listed,
            refusing_urgent: (client.status.refusing || !self.listed) && !client.status.only_urgent,
            back_off_left: self.back_off_until - now,
        })
    }
}
