# C2. An unordered stream can deliver a message twice

Status: fixed

**How it showed.** On the reassembler alone, with the calls that `Receivers::step` makes. With 423 to 492 symbols behind a hole, and a work budget that
ran out at one particular step, messages that had been delivered early came again, and `next` went back. It was never seen between two whole ends.

**The cause.** A step can return with a message `ready` that was delivered early. `report_expired` then passed the whole delivered range, and forgot it. So
`deliver_ready` took the message for new.

**The fix.** `deliver_ready` never delivers a number below `next`, and never lowers `lost_until`.

**The test** is the first case: `an_unordered_stream_repeats_no_message_when_the_work_budget_runs_out`. It fails without the fix, and passes with it.

**The cost.** None.

## The attack

By reading only: `deliver_ready`, `report_expired` and `close_gap`, with early deliveries below and above the newest mark. Nothing was found.
