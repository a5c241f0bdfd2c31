# C4. An unordered stream delivers wrong bytes if a long message shares a symbol

Status: fixed

**How it showed.** The protocol lets a long message share its first and last symbols with other messages. Hawser's own sender never does that. From another
sender, the symbols `["rai", "clo…"]` and `["…se", "stop"]` gave `raise` in place of `close`, and `stop` was not delivered.

**The cause.** `Early::assemble` took the first piece of each symbol, whichever message it belonged to, and marked all those symbols as finished.

**The fix.** A long message is delivered early only if each of its fragments is alone in its symbol. Any other waits for the reader that goes in order.

**The test** is the first case: `a_long_message_may_share_its_first_and_last_symbols`. It fails without the fix, and passes with it.

**The cost.** From such a sender, that message and those after it in its last symbol wait for the hole before them, as in an ordered stream.

## The attack

By reading only: a long message that shares its first symbol, its last or both, and two long messages that share one. Each waits for the reader that goes in order. Nothing was found.
