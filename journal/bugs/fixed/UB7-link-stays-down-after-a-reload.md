# UB7. After a reload in an outage, no `LinkUp` comes

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** The link was cut, the crane reloaded its streams, and the link returned. Neither the programs nor the log got `LinkUp`, and a ring greeted each later program with `LinkDown`.

**Cause.** Only the stream remembered its report, and its ring, socket and log outlast it.

**Fix.** The peer remembers it by the stream's name, and the successor gives `LinkUp` after its first `NewEpoch`.

That left out a restart in the outage, and a reload that starts the whole connection anew. So an endpoint with a configuration file also keeps a note of it.
And a program may get its next ring only after the `LinkUp`. So the library gives one itself, once a later ring has another epoch.

**Cost.** After a restart, a new program may get a `LinkUp` whose `LinkDown` went to its predecessor.

**Tests.** `a_stream_that_is_reloaded_in_an_outage_says_when_that_is_over`, `a_gateway_that_restarts_in_an_outage_says_when_that_is_over`, and `a_program_that_gets_its_next_ring_only_after_an_outage_hears_that_it_is_over`.

That mechanism was replaced: see [ST1](ST1-no-link-up-while-the-desk-is-idle.md).
