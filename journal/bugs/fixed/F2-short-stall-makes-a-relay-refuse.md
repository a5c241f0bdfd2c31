# F2. A stall of 30 ms made a relay refuse honest connections

Status: fixed

**How it showed.** 2093c30 had left the cold start out of the relay's stall test. With it, a stall of 30 ms at 70% load gave 69 refusals, and 20 of 22 connections stayed whole.

**Cause.** That stall fills the socket. But only a stall of *over* 30 ms set the flag *dropped*, so the senders added repairs for the loss, and those filled the thread.

**Fix.** A shorter stall sets the flag too, if the socket reports drops before the thread has caught up. So the rule no longer depends on the socket's size.

**Test.** `no_stall_of_any_length_adds_a_refusal_after_a_cold_start`, with nine stalls from 5 to 300 ms. Without the fix it has those 69 refusals. The older test is unchanged.

**Cost.** Senders add no repairs for what a relay drops just after a stall of over 10 ms, as they already did after one of over 30 ms. No format changes.

## The attack

By reading only. The flag needs real drops at the socket, is set once for each stall, and the stall is forgotten when the thread has caught up. A flood can set it only while it makes the socket overflow, and a
longer stall could do that before. Nothing was found. **Second reading:** the older tests are unchanged, but for one field that keeps its old value.
