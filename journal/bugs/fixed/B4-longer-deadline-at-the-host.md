# B4. A host with a longer deadline than its crane and desk loses every message

Status: fixed

**Found by** the outside test of desks (a model).

**How it showed.** The deadline went from 60 to 150 ms, and the host was reloaded first. All 300 messages of each stream were numbered as lost.

**The cause.** `Queue::feed` dated a message back by the deadline of the host's file, and the second hop then applied the shorter one of its epoch.

**The fix.** The queue has no deadline of its own. It asks the epoch that sends.

**The cost.** None.

**The test** is `messages_pass_a_host_whose_deadline_is_longer_than_its_cranes_and_its_desks`, in `program/api/desks.rs`.
