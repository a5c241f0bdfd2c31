//! How an endpoint takes in a datagram: its trunk authenticates it, and each record goes to its connection.

use hawser_trunk::fair_queue::TinyRecords;
use hawser_trunk::hop::{Arrival, Via};
use hawser_wire::format::trunk::{Record, RecordHead};
use hawser_wire::format::{DatagramType, Header, Kind};
use hawser_wire::{DropReason, Envelope, Group, Received};

use super::{ConnectionHandle, Driver, Endpoint};

/// Something for one connection, without its bytes.
#[derive(Clone, Copy)]
pub enum Input {
    /// A whole datagram that opens a trunk, or that answers such a one.
    Opening(Header, Envelope),
    /// A record, with its path's index.
    Record((usize, Arrival, Envelope), RecordHead),
}

impl Input {
    pub fn envelope(self) -> Envelope {
        let (Self::Opening(_, envelope) | Self::Record((.., envelope), _)) = self;
        envelope
    }
}

impl Endpoint {
    /// Takes in datagrams, all of which were read from their sockets before this call. If anything is
    /// dropped, returns the first reason. All are counted in [`drops`](Self::drops).
    pub fn handle_datagrams<'a>(
        &mut self,
        driver: &mut impl Driver,
        datagrams: impl IntoIterator<Item = Received<'a>>,
    ) -> Result<(), DropReason> {
        self.read_clock(driver);
        self.absence.begin_batch(self.clock, self.reads.is_pressed() && !self.load.is_flooded);
        let outcomes = datagrams.into_iter().map(|received| {
            self.meter.note_wait(self.clock - received.envelope.arrived);
            self.meter.count_bytes(received.bytes.len());
            self.route(driver, received).unwrap_or_else(|reason| {
                self.drops.count(Err(reason));
                // Anyone can send such a datagram, so no connection is charged for it.
                self.read_clock(driver);
                Err(reason)
            })
        });
        outcomes.fold(Ok(()), Result::and)
    }

    /// The outer error is for a datagram that reaches no connection. The inner one has been counted.
    fn route(
        &mut self,
        driver: &mut impl Driver,
        received: Received<'_>,
    ) -> Result<Result<(), DropReason>, DropReason> {
        let (Received { envelope, bytes }, header) = (received, Header::parse(received.bytes)?);
        let (group, role) = (header.connection.group(), header.towards);
        let opener =
            |it: &Self| it.find(header.connection, role).ok_or(DropReason::UnknownConnection);
        if header.kind != DatagramType::Trunk {
            return Ok(self.offer(driver, opener(self)?, Input::Opening(header, envelope), bytes));
        }
        let (arrival, content) = match self.trunks.find(header, &envelope) {
            Some(trunk) => self.trunks.open(self.clock, trunk, received)?,
            None => {
                let handle = opener(self)?;
                self.slots[handle.0].connection.open(
                    self.clock,
                    header,
                    received,
                    &mut self.trunks,
                )?
            }
        };
        let envelope = Envelope { congested: content.congested, ..envelope };
        if let Via::Client { trunk, .. } = arrival.via
            && !arrival.is_duplicate
        {
            driver.note_answer(envelope.socket, self.trunks.get(trunk).address);
            if self.absence.overflow_before(envelope.arrived).is_some() {
                self.trunks.forget_loss(trunk);
            }
        }
        let member = |it: &Self, member: u8| {
            (arrival.members >> member & 1 != 0).then(|| it.find(group.connection(member), role))?
        };
        for number in (0..Group::SIZE as u8).take_while(|_| arrival.has_opened) {
            if let Some(handle) = member(self, number) {
                self.connection_mut(handle).handle_opened_trunk(header.path);
            }
        }
        let mut tiny = TinyRecords::default();
        let mut flooder = None;
        let outcomes = content.records().map(|Record { head, body }| {
            if tiny.drops(head.member, body) {
                self.drops.overflowed += 1;
                return Ok(());
            }
            let Some(handle) = member(self, head.member) else {
                self.drops.count(Err(DropReason::UnknownConnection));
                return Err(DropReason::UnknownConnection);
            };
            if head.kind == Kind::Source {
                self.slots[handle.0].connection.count_source(body);
            }
            let input = Input::Record((header.path, arrival, envelope), head);
            let was_deferred = self.fair_queue.is_deferred(handle);
            if was_deferred {
                if head.kind == Kind::Repair && !self.fair_queue.admits_repair(handle, header.path)
                {
                    self.drops.overflowed += 1;
                    flooder = Some(handle);
                    return Ok(());
                }
                tiny.note_queued(head.member, body);
            }
            let began = self.clock;
            let outcome = if self.sheds(handle, input, body) {
                driver.count_shed();
                self.read_clock(driver);
                Ok(())
            } else {
                self.offer(driver, handle, input, body)
            };
            if was_deferred {
                self.fair_queue.charge_intake(handle, self.clock - began);
            } else if head.kind.has_symbols() && !self.fair_queue.is_deferred(handle) {
                self.reads.spend(self.clock - began);
            }
            outcome
        });
        let outcome = outcomes.fold(Ok(()), Result::and);
        // To read the clock for each dropped repair would cost more than to drop it.
        if let Some(handle) = flooder {
            let began = self.read_clock(driver);
            self.fair_queue.charge_intake(handle, self.clock - began);
        }
        Ok(outcome)
    }

    /// Gives a connection its input, or queues that if the connection is deferred.
    fn offer(
        &mut self,
        driver: &mut impl Driver,
        handle: ConnectionHandle,
        input: Input,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        if self.fair_queue.is_deferred(handle) {
            let socket = input.envelope().socket;
            self.drops.overflowed += self.fair_queue.push(handle, socket, input, bytes);
            self.read_clock(driver);
            return Ok(());
        }
        self.list(handle);
        let outcome = self.handle_input(driver, handle, input, bytes);
        self.charge(driver, handle);
        outcome
    }

    pub(super) fn handle_input(
        &mut self,
        driver: &mut impl Driver,
        handle: ConnectionHandle,
        input: Input,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let _span = driver.span(handle).entered();
        if matches!(input, Input::Record(_, head) if head.kind == Kind::Control) {
            self.tell_load(self.clock, handle);
        }
        let (now, connection) = (self.clock, &mut self.slots[handle.0].connection);
        let outcome = match input {
            Input::Opening(header, envelope) => connection.handle_opening(
                now,
                header,
                Received { envelope, bytes },
                &mut self.trunks,
            ),
            Input::Record(origin, head) => connection.handle_record(
                now,
                origin,
                self.absence.overflow_before(origin.2.arrived),
                Record { head, body: bytes },
                &mut self.trunks,
                &mut self.relay_budgets,
            ),
        };
        self.drops.count(outcome);
        outcome
    }
}
