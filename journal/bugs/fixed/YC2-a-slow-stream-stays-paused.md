# YC2. A slow stream is paused after a cut, and stays paused

Status: fixed

Found by the outside test of the core (a model), on real processes.

**How it showed.** At an overloaded centre, a stream of 50 messages a second was cut off for 3 s. It then lost all for as long as the overload lasted. So did one that fell from 500 to 20 a second.

**Causes.** The receiver counted all the symbols of the cut as of one moment. And a paused stream never counted as slow again.

**Fix.** New symbols count over the time since the last ones. A paused stream's bucket goes on being filled, from its count of messages, and it runs again once that has drained, wherever it stands.

**Cost.** A stream that was fast stays paused for 1.5 s after it falls to 20 packets a second, and for longer if it is nearer to 100.

**Tests.** `a_slow_stream_is_not_paused_for_all_that_it_has_sent_in_a_cut` and `a_paused_stream_that_becomes_slow_runs_again_wherever_it_stands`. Without the two rules, each stream lost all.
`a_pause_lasts_until_the_stream_is_resumed` had demanded the bug, that a stream with no packets for a minute stays paused. Its stream now goes on sending, and it also shows that no gap between two placings resumes it.
