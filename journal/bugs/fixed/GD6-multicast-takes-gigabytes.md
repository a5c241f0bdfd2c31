# GD6. Multicast into a centre's tunnel takes gigabytes of memory

Status: fixed

Found by the outside test of guards (a model).

**How it showed.** One burst of 4.8 MB took a centre of 250 cranes from 35 MB to 1.2 GB, for good.

**Cause.** Each packet was copied into each peer's queue, which had no limit and never shrank.

**Fix.** A worker keeps one copy of a packet for all its peers, and passes one to each other worker. It reads nothing more while 4 MiB wait, so the rest stays in the device, which counts its drops. A queue is freed when it is fed.

**Cost.** Up to three allocations for each packet. A packet for a group that another worker has no room for counts as one refusal, and not as one for each peer.

**Tests.** `a_burst_for_a_group_is_not_kept_once_for_each_peer`, in which the centre grew by 923 MB before.
