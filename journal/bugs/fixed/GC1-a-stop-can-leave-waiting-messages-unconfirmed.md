# GC1. A sender's stop can leave waiting messages unconfirmed

Status: fixed

Found by a run of the program's tests. No release had it.

**How it showed.** Five messages waited for ARP at a crane's gateway, and their sender was stopped. About one time in a hundred it ended its epoch with `confirmed: 0`, although the crane had named all five.

**Cause.** A thread hands over messages without a visit to the connection. An epoch can end there, which queues its event and its Stop frame. The visit that follows sends before it takes events.
So if a report fell due within that turn, the Stop left before the gateway had heard of the end, and said that all five still waited.

**Fix.** The events that a hand-over has queued are taken at once. The simulator's driver always did that, so no simulation could show the fault.

**Tests.** `a_stop_has_the_applications_last_word_at_any_moment_of_a_close` plays it in virtual time. `messages_that_have_waited_are_confirmed_once_they_have_left_or_are_lost` is unchanged. With 24 to 32 at once on three cores, it failed 3 of 192 runs before, and none of 640 after.
