# VE2. A ring stopped delivering after about 4,500 runs of losses

Status: fixed

Found by the outside test of the fixes of rings (a model).

**How it showed.** An attached program was slower than its stream for 10 s. It then never got another message, and about 400 that it had got were logged as lost.

**Cause.** Since 58e94aa3 a program names its misses in a ring of its own. The service read that ring and never released it. Once it was full, the program could release no more messages.

**Fix.** `Client::follow` releases what it has read.

**Cost.** One store each time the service looks at a ring.

**Test.** `a_program_can_name_any_number_of_separate_misses` in `adapters/ring/outflow.rs` names 20,000.
