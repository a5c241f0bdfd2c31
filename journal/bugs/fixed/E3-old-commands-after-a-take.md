# E3. Old commands were handed over after a take

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A program was stopped with north's commands unread. After a reload of the stream and south's take, it got them among south's.

**Cause.** A change of control voided only the rings that the service still held.

**Fix.** Each message carries its spell, and each read compares that with a word for the peer, which is the reader's own. See [the decision](../../decisions/readers.md).

**Cost.** A reader of commands on a ring makes one `poll` in each millisecond in which it reads.

**Test.** `rings/spells.rs`: a reload, a new name and a second service, linked and attached. Each test failed before the fix.
