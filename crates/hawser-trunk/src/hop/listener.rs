//! The end that listens on a path with no relay: a server with one attachment for each peer.

use hawser_wire::crypto::Secret;
use hawser_wire::format::hop::RelayStatus;
use hawser_wire::format::trunk::{Record, RecordHead};
use hawser_wire::format::{DatagramType, Header, Kind};
use hawser_wire::{
    ConnectionId, Console, DropReason, Outbox, PoolSecret, Rate, Received, Time, TimeDelta,
};

use super::Appender;
use super::attachment::{Attached, Attachment, Request};
use super::mtu::HopLimits;
use super::server::{Answer, TrunkId, TrunkServer};
use crate::Obstacle;

/// Silence after which the client counts as gone: four hop reports.
const GONE_AFTER: TimeDelta = TimeDelta::from_millis(400);
const STATUS: RelayStatus = RelayStatus {
    heartbeats: false,
    receipts: None,
    onward_timeout_ms: None,
    peer_present: true,
    refusing: false,
    carrying: true,
    wake: false,
    taken: false,
    repairs: false,
    only_urgent: false,
    dropped: false,
    renew: false,
    onward_mtu: None,
    rush: false,
};
/// Cookie replies get at most this rate, and at most this share of the path.
const COOKIE_REPLY_RATE: Rate = Rate(1_000_000);
const COOKIE_REPLY_SHARE: f64 = 0.125;
/// A direct token never expires, so the date does not matter.
const ANY_DATE: u64 = 0;

pub struct Listener {
    pub server: TrunkServer,
    /// By the number of the client's console, which is 0 if the client is the responder.
    attachments: Vec<Option<Attachment>>,
    pub wake_requested: bool,
    wrong_version_until: Time,
}

impl Listener {
    /// `direct` has the secret of each client's tokens, and `limits` are the path's.
    pub fn new(direct: &[(Console, PoolSecret)], limits: HopLimits, cookie_key: Secret) -> Self {
        let cookie_rate = limits.rate.scaled(COOKIE_REPLY_SHARE).min(COOKIE_REPLY_RATE);
        let mut server = TrunkServer::new(Vec::new(), cookie_key, Some(cookie_rate));
        server.ceiling = limits;
        let (attachments, wake_requested, wrong_version_until) = Default::default();
        let mut listener = Self { server, attachments, wake_requested, wrong_version_until };
        listener.set_clients(direct);
        listener
    }

    /// A client that stays keeps its attachment.
    pub fn set_clients(&mut self, direct: &[(Console, PoolSecret)]) {
        (self.server.consoles, self.server.secrets) = direct.iter().cloned().unzip();
        let last = self.server.consoles.iter().max().map_or(0, |console| console.number());
        self.attachments.resize_with(usize::from(last) + 1, || None);
        for attachment in &mut self.attachments {
            attachment.take_if(|it| !self.server.consoles.contains(&it.claims.console));
        }
    }

    pub fn attachment(&self, console: Console) -> Option<&Attachment> {
        self.attachments.get(usize::from(console.number()))?.as_ref()
    }

    /// Refuses an Initial or an InitialWithCookie that is forged, or replayed in a flood.
    pub fn screen_initial(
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
            self.wrong_version_until = now + super::WRONG_VERSION_FOR;
        }
        caller.map(drop)
    }

    /// Handles one that has passed that.
    pub fn handle_initial(
        &mut self,
        now: Time,
        header: Header,
        received: Received<'_>,
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        // The secrets may have changed while it was queued.
        let caller = self.server.authenticate(ANY_DATE, header, received)?;
        let console = caller.initial.claims.console;
        let attachment = self.attachments[usize::from(console.number())].as_ref();
        match self.server.answer(now, &caller, attachment, outbox)? {
            Answer::CookieSent => {}
            Answer::Kept => self.send_status(now, console, STATUS, outbox),
            Answer::Opened(request) => {
                self.server.sweep(now);
                self.attach(now, *request, outbox)?;
            }
        }
        Ok(())
    }

    /// Checks that a record is from a client that is attached, and handles it if it is the hop's own. Returns
    /// the client's console.
    pub fn handle_record(
        &mut self,
        now: Time,
        (trunk, connection): (TrunkId, ConnectionId),
        Record { head, body }: Record<'_>,
        outbox: &mut Outbox,
    ) -> Result<Console, DropReason> {
        if head.kind == Kind::Attach {
            let request = self.server.check_attach(ANY_DATE, trunk, connection, body)?;
            let console = request.claims.console;
            return self.attach(now, request, outbox).map(|()| console);
        }
        let attachment = self.attachments.iter_mut().flatten().find(|it| it.uses(trunk));
        let attachment = attachment.ok_or(DropReason::UnknownConnection)?;
        attachment.note_record(now, trunk);
        let console = attachment.claims.console;
        if head.kind == Kind::Status {
            attachment.handle_report(body)?;
            self.send_status(now, console, STATUS, outbox);
        }
        Ok(console)
    }

    fn attach(
        &mut self,
        now: Time,
        request: Request,
        outbox: &mut Outbox,
    ) -> Result<(), DropReason> {
        let console = request.claims.console;
        let slot = &mut self.attachments[usize::from(console.number())];
        let attached = self.server.attach(now, request, slot, outbox)?;
        if attached != Attached::Contested {
            // If it is this end that has restarted, an idle client still believes in the old session.
            let wake = attached == Attached::NewProcess;
            self.wake_requested |= wake;
            self.send_status(now, console, RelayStatus { wake, ..STATUS }, outbox);
            return Ok(());
        }
        // An idle client must now show that it is alive.
        if self.attachment(console).is_some_and(Attachment::is_idle) {
            self.send_status(now, console, RelayStatus { wake: true, ..STATUS }, outbox);
            self.wake_requested = true;
        }
        Err(DropReason::NoRoom)
    }

    fn send_status(
        &mut self,
        now: Time,
        console: Console,
        status: RelayStatus,
        outbox: &mut Outbox,
    ) {
        if let Some(attachment) = &mut self.attachments[usize::from(console.number())] {
            attachment.send_status(now, status, &mut self.server, outbox);
        }
    }

    /// For records like `head`, to the client that it names.
    pub fn appender<'a>(
        &'a mut self,
        head: RecordHead,
        outbox: &'a mut Outbox,
    ) -> Option<Appender<'a>> {
        let attachment = self.attachments.get(usize::from(head.console.number()))?.as_ref()?;
        attachment.appender(head, &mut self.server, outbox)
    }

    /// Why no client is heard, if none is.
    pub fn obstacle(&self, now: Time) -> Option<Obstacle> {
        let is_heard = |it: &Attachment| now - it.heard <= GONE_AFTER + it.idle_allowance();
        let is_wrong_version = now < self.wrong_version_until;
        let obstacle = if is_wrong_version { Obstacle::WrongVersion } else { Obstacle::NoContact };
        (!self.attachments.iter().flatten().any(is_heard)).then_some(obstacle)
    }
}
