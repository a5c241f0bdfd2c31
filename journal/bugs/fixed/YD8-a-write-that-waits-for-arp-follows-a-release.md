# YD8. A write that waits for ARP reaches the PLC after a confirmed release

Status: fixed

Found by the outside test of direct drives (a model).

**How it showed.** The PLC answered no ARP for 2 s, and the crane was cut off. The desk's release was confirmed, and its write reached the PLC 1.7 s later.

**Cause.** A release waits one deadline for a crane that is not heard. The crane's kernel holds a packet for 3 s, and the crane dropped those only when it heard of a change.

**Fix.** The crane also drops them when the first of them reaches its deadline. It marks the neighbour as failed and does not delete it, so that a slow answer still counts.

**Cost.** While packets come, the crane reads its table of neighbours once in each deadline. A machine that answers ARP more slowly than the deadline loses the first packet, whose sender is told that it is unreachable.

**What remains.** A crane whose process is paused or dead drops nothing until it runs again.

**Test.** `what_the_cranes_kernel_holds_is_dropped_at_its_deadline_with_no_word_from_the_desk` failed before.
