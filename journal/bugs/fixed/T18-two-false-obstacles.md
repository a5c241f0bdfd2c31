# T18. Two `obstacle` lines name a false cause

Status: fixed

**Who found it.** A black-box test, on real processes.


## A dead idle crane was taken for wrong keys

With a `keep_alive` of 1 s or more, a console logged `no_handshake` when its idle crane lost power, and `no_peer` only 8 to 35 s later. The relay called an idle end present for six keep-alives, also when it had ignored every *wake*.

Now the relay says that it is absent a second after the first wake, if it has answered none of two or more. The service logs only an obstacle that lasts 1.5 s. An end that hears its peer is told the same as before.
A first attempt waited for a whole second of wakes, and changed nothing: the console seeks its crane for only 500 ms.
The test is `a_console_does_not_blame_the_keys_when_its_idle_crane_dies`, which failed before the fix. The relay must have the fix. It costs 16 bytes for each attachment.

## An older relay was taken for none

[N13](N13-raced-renewal.md) made the CookieReply longer within version 3. A new end counted an older relay's reply as malformed, and logged `no_relay`.

A reply that has a valid MAC but cannot be read now gives `wrong_version`. Only the end says so, since the older relay cannot know.
The test is `an_authentic_cookie_reply_that_is_too_short_is_of_another_version`, which failed before the fix. A short reply now costs one MAC, as a whole one does.

## The attack

By another black-box test, on real processes. The fix held in a dead idle crane, a paused crane and an older relay.
