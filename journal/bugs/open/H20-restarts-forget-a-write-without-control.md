# H20. Restarts can let a TCP write through that was made without control

Status: open

**How it shows.** A console releases a crane with no list. A host behind it writes on a connection in the tunnel. The console takes the crane again, and both ends restart before the host repeats the write.
On real processes, the PLC got it 16.7 s old. A crane with a list reset the connection.

By reading, the console's restart alone is enough if the crane never heard the release, also with a list.

**Cause.** [The guard](../../decisions/writes-without-control.md) counts changes of control only in its process. One that has seen none passes connections that it does not know.

**Why it is open.** To reset every unknown connection would mend it. But every restart would then end all ssh sessions of a plain tunnel, in which control never changes.
A lead is to save the time of the last take after a release, and to reset unknown connections for some minutes after it.

**Test.** `restarts_of_both_ends_let_no_write_through_to_a_crane_with_no_list`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
