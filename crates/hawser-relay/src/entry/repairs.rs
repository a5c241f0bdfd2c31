//! What a relay adds to a connection's packets: recoded packets, hop repairs and receipts.

use hawser_codec::Work;
use hawser_wire::format::Kind;
use hawser_wire::format::hop_receipt::{HopReceipt, Progress};
use hawser_wire::format::trunk::RecordHead;
use hawser_wire::{DropReason, Time, TimeDelta};

use super::{End, EndIndex, FORWARD_BACKLOG, ForwardingEntry, Sending};
use crate::admission::Admission;
use crate::{Origin, Recode};

/// The longest queue that recoded packets may build. They use only spare bandwidth, and delay the others by this at most,
/// unless their sender lets them have a burst like its own.
const RECODE_BACKLOG: TimeDelta = TimeDelta::from_micros(1_500);
const BATCH_BACKLOG: TimeDelta = TimeDelta::from_millis(4);
/// The same for the repairs that a receipt asks for. They have less time left than the new sources.
const HOP_REPAIR_BACKLOG: TimeDelta = TimeDelta::from_millis(5);

impl End {
    /// Whether what it has sent may need [`serve_receipts`](ForwardingEntry::serve_receipts) or
    /// [`recode`](ForwardingEntry::recode) before its entry's `timer`.
    #[inline]
    pub(super) fn has_work(&self, timer: Option<Time>) -> bool {
        let receipt = self.last_hop.as_ref().and_then(|it| it.next_due());
        self.recoding.is_active()
            || self.next_hop.as_ref().is_some_and(|it| it.has_work())
            || receipt.is_some_and(|due| timer.is_none_or(|timer| due < timer))
    }
}

impl ForwardingEntry {
    /// Takes in an end's receipt for what the relay has sent it.
    pub fn handle_receipt(
        &mut self,
        arrived: Time,
        from: EndIndex,
        body: &[u8],
    ) -> Result<(), DropReason> {
        let receipt = HopReceipt::parse(body)?;
        for author in self.ends.iter_mut().filter(|end| end.receiver == Some(from)) {
            author.next_hop.iter_mut().for_each(|it| it.handle_receipt(arrived, receipt.clone()));
        }
        Ok(())
    }

    /// Takes in its entry of a receipt that has come in this trunk.
    pub fn handle_progress(&mut self, origin: &Origin, progress: Progress) {
        if let Some(from) = self.author_in(origin.trunk) {
            self.ends[from.0].has.add(origin.arrived, progress);
        }
    }

    /// Sends the receipts and hop repairs that are due. They are few, and the sender has left out its
    /// own repairs for them. So a relay that is late sends them too.
    pub fn serve_receipts(
        &mut self,
        admission: &Admission,
        rng: &mut fastrand::Rng,
        out: &mut Sending<'_>,
    ) {
        let now = out.now;
        for from in 0..self.ends.len() {
            if let End { attachment: Some(to), last_hop: Some(hop), .. } = &mut self.ends[from]
                && hop.next_due().is_some_and(|due| due <= now)
            {
                hop.send(to, out);
            }
            let Some(to) = self.ends[from].receiver else { continue };
            let Ok([author, receiver]) = self.ends.get_disjoint_mut([from, to.0]) else { continue };
            let console = author.console.max(receiver.console);
            let (Some(hop), Some(receiver)) = (&mut author.next_hop, &mut receiver.attachment)
            else {
                continue;
            };
            let head = RecordHead { console, ..receiver.head(Kind::Recoded) };
            while receiver.outbound.backlog(now) <= HOP_REPAIR_BACKLOG
                && let Some(symbol) = hop.repairs.pop(now, now + receiver.outbound.backlog(now))
            {
                author.recoding.repair(symbol, head, receiver, rng.u16(..), out);
            }
            if hop.take_news(now) {
                self.send_status(EndIndex(from), admission, out);
            }
        }
    }

    /// Sends the recoded packets that are due, while the hop has room and `stats.work` is under
    /// `work_limit`. The others stay due.
    pub fn recode(
        &mut self,
        mode: Recode,
        work_limit: Work,
        rng: &mut fastrand::Rng,
        out: &mut Sending<'_>,
    ) {
        for from in 0..self.ends.len() {
            let Some(to) = self.ends[from].receiver else { continue };
            if self.is_standby(EndIndex(from)) {
                self.ends[from].recoding.cancel(out.staging);
            }
            self.ends[from].recoding.mix(out.now, out.staging);
            let Ok([author, receiver]) = self.ends.get_disjoint_mut([from, to.0]) else { continue };
            // The responder's number is 0, so this is the initiator's.
            let console = author.console.max(receiver.console);
            let Some(receiver) = &mut receiver.attachment else { continue };
            let head = RecordHead { console, ..receiver.head(Kind::Recoded) };
            let backlog = match mode {
                Recode::Fitted if author.recoding.may_batch => BATCH_BACKLOG,
                Recode::Fitted => RECODE_BACKLOG,
                Recode::All { .. } | Recode::Off => FORWARD_BACKLOG,
            };
            while author.recoding.is_due(out.now)
                && receiver.outbound.backlog(out.now) <= backlog
                && out.stats.work < work_limit
            {
                author.recoding.send(head, receiver, rng.u16(..), out);
            }
        }
    }

    /// When a recoded packet or a receipt is next due, and its hop has room for a few.
    pub fn next_recoding(&self) -> Option<Time> {
        let of_author = |end: &End| {
            let due = end.recoding.next_due()?;
            let receiver = self.ends[end.receiver?.0].attachment.as_ref()?;
            Some(due.max(receiver.outbound.drained_to(RECODE_BACKLOG / 4)))
        };
        let of_hop = |end: &End| {
            let due = end.next_hop.as_ref()?.repairs.next_due()?;
            let receiver = self.ends[end.receiver?.0].attachment.as_ref()?;
            Some(due.max(receiver.outbound.drained_to(HOP_REPAIR_BACKLOG)))
        };
        let receipt = |end: &End| end.attachment.as_ref().and(end.last_hop.as_ref())?.next_due();
        self.ends.iter().flat_map(|end| [of_author(end), of_hop(end), receipt(end)]).flatten().min()
    }

    /// Gives up the recoded packets that are scheduled.
    pub fn cancel_recoding(&mut self, out: &mut Sending<'_>) {
        self.ends.iter_mut().for_each(|end| end.recoding.cancel(out.staging));
    }
}
