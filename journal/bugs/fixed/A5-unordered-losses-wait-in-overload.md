# A5. Unordered losses wait in overload

Status: fixed

**Found by** the outside test of the core (a model).

**How it showed.** An overloaded receiver reported 11 to 38% of the losses of its unordered streams late, by up to 2.1 s.

**Cause.** Those losses are many short ranges. A stream looked for early messages before it reported a loss that it knew of, and once a round of polling was over, it reported one range in 10 ms.

**Fix.** Known losses go before early messages, and a round that is over may do as much work again to report them.

**Cost.** A round of polling can take 300 µs in place of 150.

**Test.** `a_known_loss_does_not_wait_behind_early_deliveries`. In 2 runs of the script no loss of about 450,000 was late, and the slowest took 27 ms.
