# H23. A number can get no frame of a message or a loss, as the kernel gives up on a neighbour

Status: open

**How it showed.** A framed gateway sent fragmented messages over IPv6, through outages of 1 to 10 s. A trial version looked at the held message before each send. In 2 of its 3 runs, one of about 10,000 numbers had neither frame.
One of the two had a `late` frame. The present code looks less often, and 8 runs of it showed no gap, but nothing in it rules one out.

**Cause.** Not traced. By reading, there are two races in `adapters/outlet.rs`. The socket can be empty just before "host unreachable" comes, and the message is then only named `late`.
And a datagram that the kernel drops straight after its send, with no receipt, counts as handed over.

**Test.** None, since it needs a race of microseconds.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
