//! The end that listens on a path with no relay: a server with one attachment.

use super::attachment::{Attached, Attachment, Request};
use super::server::{Answer, TrunkId, TrunkServer};
use crate::crypto::Secret;
use crate::wire::hop::RelayStatus;
use crate::wire::trunk::{Record, RecordHead};
use crate::wire::{DatagramType, Header, Kind};
use crate::{
    ConnectionId, DropReason, Obstacle, Outbox, PoolSecret, Rate, Received, Time, TimeDelta,
};

/// Silence after which the client counts as gone: four hop reports.
const GONE_AFTER: TimeDelta = TimeDelta::from_millis(400);
/// How long an Initial of another version is remembered for diagnosis. An idle client repeats it sooner.
const WRONG_VERSION_FOR: TimeDelta = TimeDelta::from_secs(6);
const STATUS: RelayStatus = RelayStatus {
    peer_present: true,
    refusing: false,
    carrying: true,
    wake: false,
    taken: false,
    repairs: false,
};
/// Cookie replies get at most this rate, and at most this share of the path.
const COOKIE_REPLY_RATE: Rate = Rate(1_000_000);
const COOKIE_REPLY_SHARE: f64 = 0.125;
/// A direct token never expires, so the date does not matter.
const ANY_DATE: u64 = 0;

pub struct Listener {
    pub server: TrunkServer,
    pub attachment: Option<Attachment>,
    pub wake_requested: bool,
    wrong_version_until: Time,
}

impl Listener {
    /// `direct` is the secret of the path's tokens, and `rate` its configured rate.
    pub fn new(direct: PoolSecret, rate: Rate, cookie_key: Secret) -> Self {
        let cookie_rate = rate.scaled(COOKIE_REPLY_SHARE).min(COOKIE_REPLY_RATE);
        Self {
            server: TrunkServer::new(vec![direct], cookie_key, Some(cookie_rate)),
            attachment: None,
            wake_requested: false,
            wrong_version_until: Time::default(),
        }
    }

    /// Handles an Initial or an InitialWithCookie.
    pub fn handle_initial(
        &mut self,
        now: Time,
        header: Header,
        received: Received<'_>,
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        if !matches!(header.kind, DatagramType::Initial | DatagramType::InitialWithCookie) {
            return Err(DropReason::Malformed);
        }
        let caller = self.server.check_caller(now, ANY_DATE, header, received, outbox);
        if let Err(DropReason::WrongVersion) = caller {
            self.wrong_version_until = now + WRONG_VERSION_FOR;
        }
        match self.server.answer(now, &caller?, self.attachment.as_ref(), outbox)? {
            Answer::CookieSent => {}
            Answer::Kept => self.send_status(now, STATUS, outbox),
            Answer::Opened(request) => {
                self.server.sweep(now);
                self.attach(now, request, outbox)?;
            }
        }
        Ok(())
    }

    /// Checks that a record is from the client that is attached, and handles it if it is the hop's own.
    pub fn handle_record(
        &mut self,
        now: Time,
        (trunk, connection): (TrunkId, ConnectionId),
        Record { head, body }: Record<'_>,
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        if head.kind == Kind::Attach {
            let request = self.server.check_attach(ANY_DATE, trunk, connection, body)?;
            return self.attach(now, request, outbox);
        }
        let attachment = self.attachment.as_mut().filter(|attachment| attachment.uses(trunk));
        let attachment = attachment.ok_or(DropReason::UnknownConnection)?;
        attachment.note_record(now, trunk);
        if head.kind == Kind::Status {
            attachment.handle_report(body)?;
            self.send_status(now, STATUS, outbox);
        }
        Ok(())
    }

    fn attach(
        &mut self,
        now: Time,
        request: Request,
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        let attached = self.server.attach(now, request, &mut self.attachment, outbox)?;
        if attached != Attached::Contested {
            self.wake_requested |= attached == Attached::NewProcess;
            self.send_status(now, STATUS, outbox);
            return Ok(());
        }
        // An idle client must now show that it is alive.
        if self.attachment.as_ref().is_some_and(Attachment::is_idle) {
            self.send_status(now, RelayStatus { wake: true, ..STATUS }, outbox);
            self.wake_requested = true;
        }
        Err(DropReason::NoRoom)
    }

    fn send_status(&mut self, now: Time, status: RelayStatus, outbox: &mut Outbox) {
        if let Some(attachment) = &mut self.attachment {
            attachment.send_status(now, status, &mut self.server, outbox);
        }
    }

    pub fn send(
        &mut self,
        head: RecordHead,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        self.attachment.as_ref().map_or(0, |it| it.send(head, &mut self.server, outbox, write))
    }

    /// Why no client is heard, if none is.
    pub fn obstacle(&self, now: Time) -> Option<Obstacle> {
        let is_heard = |it: &Attachment| now - it.heard <= GONE_AFTER + it.idle_allowance();
        let is_wrong_version = now < self.wrong_version_until;
        let obstacle = if is_wrong_version { Obstacle::WrongVersion } else { Obstacle::NoContact };
        (!self.attachment.as_ref().is_some_and(is_heard)).then_some(obstacle)
    }
}
