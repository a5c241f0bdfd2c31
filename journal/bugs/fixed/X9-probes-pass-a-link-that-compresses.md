# X9. Probes of zeros pass a link that compresses

Status: fixed

**How it showed.** A router dropped datagrams of over 1,280 bytes unless they were filled with zeros, as a narrow VPN that compresses would. The only path missed 85% of its messages, for as long as the run lasted.
Version 0.2 recovered within a second. No real VPN was tried.

**The cause.** Each probe passed, and undid the fall of the MTU at once.

**The fix.** Padding is random after its first byte. That includes the padding of a shared trunk's datagrams, which shows a size too. Up to 16 bytes after a lone record are still zeros.
The same run now finds 1,280, and misses nothing after its first second.

**The test** is `a_link_that_compresses_does_not_seem_wider_than_it_is`, on real processes. It fails without the fix. [X10](../fixed/X10-probes-pass-and-symbols-do-not.md) is what remains.
