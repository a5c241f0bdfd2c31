# ST4. An overloaded relay keeps few connections whole

Status: fixed in part

Found by the outside test under faults and load (a model).

**How it showed.** On real processes, 1 to 4 of 28 streams were whole, where about 20 fit.

**Cause.** It shed a part of nearly every stream, and the senders took its queue for congestion.

**Fix.** [It only refuses, and senders keep their rate.](../../decisions/a-relay-sheds-nothing.md) A core whose speed changes by a quarter now keeps 0.6 to 0.8 of its capacity whole.

**Test.** `a_relays_queues_never_slow_the_sources_if_it_ends_each_itself`, and `relay_overload`. [Its script](../../../tests/open-bugs/stress/st4-an-overloaded-relay-keeps-few-whole.py) is expected to fail.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| An overloaded relay's core changes its speed by a factor of two | Few streams stay whole | Give a relay cores of its own, and half of their time to spare |
