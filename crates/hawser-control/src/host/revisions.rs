//! Which revision of a desk a command may name.

use hawser_wire::Time;

use super::{Host, Refusal};

/// A stall of the host makes what it hears seem younger. So it asks so often again before it refuses a command.
pub(super) const MOST_ASKS: u8 = 2;

/// What a command asks of its desk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Condition {
    /// The desk obeys it in this revision, and in no other.
    pub revision: Option<u64>,
    /// How often the desk was asked for its revision's age, and the ticket of the last time.
    asks: u8,
    ticket: u64,
}

impl Host {
    /// Names the desk's revision if all other hosts' commands in that were given by this time. After a refusal, no
    /// revision that the condition has named can come again.
    ///
    /// The notes' delays leave it open which of two close commands came first. One that `wins_in_doubt` is then the later.
    /// Any other waits for the end of another host's reservation, since that may come to nothing.
    pub(super) fn name_revision(
        &mut self,
        number: u16,
        condition: &mut Condition,
        (given_from, may_end_drive): (Time, bool),
        wins_in_doubt: bool,
    ) -> Result<(), Refusal> {
        let desk = &self.desks[&number];
        let Some(claim) = desk.claim_since(0) else { return Ok(()) };
        condition.revision.take_if(|it| *it != claim.revision);
        if condition.revision.is_some() {
            return Ok(());
        }
        let may_win = wins_in_doubt && desk.dated_from <= given_from;
        if !may_end_drive && self.controls(number) {
            return Err(Refusal::Controls);
        } else if !may_end_drive && claim.seen < desk.offered_at {
            // It may be about to say that it controls.
        } else if desk.others_by <= given_from {
            condition.revision = Some(claim.revision);
        } else if (may_win || claim.rival.is_none()) && claim.seen >= condition.ticket {
            if condition.asks < MOST_ASKS {
                (condition.asks, condition.ticket) = (condition.asks + 1, self.probe(number));
            } else if may_win {
                condition.revision = Some(claim.revision);
            } else {
                return Err(Refusal::TooOld);
            }
        }
        Ok(())
    }
}
