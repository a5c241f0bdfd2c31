# T33. A relay that recodes everything makes its path seem lossy

Status: open

**How it showed.** A black-box test found it, on real processes. Paths through relays with `recode = { all = 64 }` showed a loss of 66 to 92%. That run had 20 streams and eight paths, and missed 17%. One without that setting, and with no
loss or jitter, missed 0.2%. The number of streams is not the cause: in virtual time, one stream of 400 messages a second shows 83% on a path that loses 5%.

**The cause.** A path's loss is counted by gaps in the sender's packet numbers. That relay replaces each data packet by a recoded one, which has no such number. So the sender's figures for the path are wrong, and it can give the path up.
The relay also drops filler, which has no equation.

**Tried.** Forwarding the filler took a slow stream's figure from 45% to 16%, and left the others as they were. It was not kept.

**Not tried.** To count recoded packets as arrivals would let any relay hide its losses. To forward each packet as well would double what the relay sends, and the setting exists only to measure a relay at a given rate.

**Test,** expected to fail: `a_relay_that_recodes_everything_does_not_make_a_clean_path_seem_lossy`.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A relay has `recode = { all = N }` | Its path seems to lose most packets, and senders can give it up | Use that only to size a relay |
