# XT4. After a host's reload, the counts of a desk's commands once never agreed

Status: open

Found by repeated runs of `every_record_agrees_from_a_desk_to_its_crane`. It failed about one run in 60 on 17283166, with no load.

**How it showed.** After a host's reload, some commands stayed open in the counts of the desk or the host. The failure's figures were not kept.

**Tried.** With the fixes of XU2 and XD11, it passed 120 runs, twelve at a time on four cores, and 84 more with its processes stopped once a second. At the old rate that has a chance of 3%. So it is probably gone, but no cause is known.
[GC1](../fixed/GC1-a-stop-can-leave-waiting-messages-unconfirmed.md) does not explain it by reading: that leaves messages `unconfirmed`, which this step accepts.
