# O8. A raced first Initial becomes the path, and guesses at a 64-bit tag are not limited

Status: a limit

## The race

**How it showed.** A crane restarts. An outsider copies its Initial from another address, ahead of the original, and hands the answers back. It then drops the packets, and every message misses for good.

**The cause.** An end with no address yet takes the first cookie, and had no reason to leave a trunk in which it still heard statuses.

**The fix.** `hop/own_address.rs`. The end remembers the other addresses that answered the same opening. While it has such rivals, it judges the address in use, and goes on to the next if datagrams are dropped or late.
An end with no rival behaves as before. A cut gives no rival its turn.

**The tests** are in `adversity/racers.rs`. `whoever_wins_the_race_for_the_first_trunk_loses_it_when_it_drops_or_delays_packets` fails without the fix. With it, nothing misses from 1.2 s after each of four kinds of harm begins.

**What is open.** A racer that passes everything on stays on the path. No fix is possible: it sees every datagram, can forge any address and can match any delay, so both the end and the relay see
two routes that both work. If the true route and the racer changed roles, they would see the same. To prefer the later cookie would only give the path to a slower attacker.
Such a racer can also drop a fifth of the datagrams, on average. One with eight addresses fills the list of rivals, and one wins if the true answer is lost.
The expected failure is `a_racer_that_passes_everything_on_is_not_on_the_path`.

## The guesses

**How it showed.** After 5,000 wrong tags, a repair with a valid tag and false numbers still spoiled its epoch, on all paths. A trunk kept its keys through a million wrong tags.

**The fix.** A limit that refused packets would let the guesser stop the path. So a trunk gets new keys after 2²⁰ wrong tags, for which a server asks in its status, and the old keys are dead only after 2²⁶.
After 4,096 wrong repairs under one path key, that key's repairs are still used, but trusted only as far as a relay's recoded packets. New keys do not make a single guess at a trunk less likely.
They end what a success teaches, and a success there harms only that path.

**The tests.** `a_guess_that_succeeds_after_many_have_failed_cannot_spoil_the_epoch` and `a_million_guesses_at_a_trunks_tag_bring_new_keys_and_cost_no_message` fail without the fix.
`keys_that_have_had_the_most_guesses_open_nothing` has the last limit, and `guesses_at_the_tags_of_repairs_do_not_stop_the_repairs` shows that the limit is no weapon.

**The cost.** A relay status may have a second byte. A flood of wrong tags costs a key exchange for each million. While a path's repairs are in doubt, a quarantine of its relay drops them too.

## What stays open by its nature

- **A restored snapshot** uses nonces again, which [no longer reveals or forges a message](../../decisions/repeated-nonces.md). But a restored receiver may deliver a message again:
  it has the same memory and gets the same datagrams as the original, which had to deliver it.
- **A stolen token** cuts its path. A relay has no configuration for any connection, so the token is all that it knows of an end, and the thief has the same.
  The expected failure is `the_thief_of_a_token_cannot_cut_its_path`.

## The attack

A separate review asked what an outsider can do now that it could not do before. All runs were in virtual time. A racer whose copy comes *second* had gained three ways onto the path.

- **A NAT changes its port.** The racer's address was a known rival, and so came before the true new one. With one address it took the path, and 667 messages missed. With seven it filled the list, and the true address never had a turn.
  Now the rivals come first only for 5 s after a change, and the addresses that have answered come before those that have not. Within those 5 s the racer still gets its turns, of half a second each.
  The tests are `whoever_loses_the_race_does_not_get_the_path_when_a_nat_changes_its_port` and `a_port_that_changes_just_after_the_race_has_its_turn`.
- **Everyday loss.** A loss of 10% in bursts of 20 gave a rival a turn in two of three runs of a minute, because each bad period counted the same. Now each counts by its loss: `everyday_loss_gives_no_rival_a_turn`.
  All three tests fail without these changes. The cost is that a racer which drops 30% is left only after 3 s.
- **A storm.** A lasting loss of over a fifth, or lasting lateness, still gives it a turn. **This is open, and came with the fix.** The end sees the same as when a racer has won and drops datagrams, so one cannot be had without the other.
  The fix stays, because the old bug cut the path for good, and this racer stays only while it delivers. The expected failure is `a_storm_does_not_give_the_path_to_whoever_has_lost_the_race`.

Two more ways showed in the runs, by rules that are older than the fix. A burst that takes the true answers for 60 ms lets the racer's cookie in. And an outsider that passes the relay's statuses on to an end's new port keeps that end from taking its new cookie, until it has a rival's turn.

**Repairs in doubt** held. On one fading path, the same messages missed with and without 5,000 wrong tags, at deadlines from 60 ms to 2 s. With all three paths in doubt, in a storm and beside a lying relay, 5 to 12 of 37,958 missed, against 1 to 3. Only the liar was quarantined.

**By reading only.** Honest traffic gives a wrong trunk tag only for a round trip at each renewal, far from 2²⁰. The renewal begins long before 2²⁶, also at an idle end. A forced renewal gives a racer one more chance at lost true answers, for a million guesses.

**The changed test.** `a_relay_statuss_unknown_bytes_are_ignored` is as strict as before: it sets every bit that has no meaning, and adds a further byte.

**A third review** gave the two older ways their expected failures. In `a_burst_that_takes_the_true_answers_does_not_give_the_path_to_a_racer`, a cut of 100 ms at a renewal gives the racer the path.
In `statuses_that_an_outsider_passes_on_do_not_keep_an_end_from_its_new_port`, the path is still cut after 3 s. No fix was tried for either. Reading the attack's changes found no fault, and `Racer`'s new filter weakens no assertion.

## Checking the address

Those two ways had one cause: an end that hears its relay never asked again what its address is. Now it *checks*, with Initials that ask to keep the trunk. Only one that arrives from another address gets a cookie.

- **After a burst.** For 5 s after it has left an address, it checks, and goes back if that answers. `a_racer_that_has_got_the_path_in_a_burst_loses_it_after_the_burst` plays bursts of 0.1 to 3 s. The racer has nothing from 200 ms after each, and no message misses.
  The 5 s and the single return keep this from being a new way in: whoever can pose as the old address could already do so at the change (`an_address_that_was_left_is_preferred_once_and_not_for_long`).
- **Datagrams that are passed on.** An address with no rival is judged too. If over half of the datagrams keep missing, the end checks, and takes another address although it hears the relay.
  `statuses_that_an_outsider_passes_on_do_not_keep_an_end_from_its_new_port` passes now. An outsider could also pass on the control packets, so that no Initial was ever sent: `control_packets_that_an_outsider_passes_on_do_not_keep_an_end_from_its_new_port`.

**The cost.** Fifty more Initials after a change of address, and a few each second while a hop loses over half. On such a hop any racer now gets a turn, and keeps the path only while it delivers.

**No fix is possible for the rest.** In each case there are two worlds in which the end and the relay see the same datagrams at the same times, and which need opposite choices.

| what is left | the other world |
| --- | --- |
| A racer has the path *during* a burst. | The NAT has changed its port, and the "racer" is the true address. The end must take it in time to resume. Any longer wait only needs a longer burst. |
| A storm gives the path to the loser of the race. | The winner was the racer, and drops what the storm would. The order of the answers shows nothing, since a racer chooses its own delay. |
| After a change of port, an outsider passes on over half of the datagrams. | The port has not changed, the hop loses the others, and the new address is a racer's. |

An end with no NAT could compare the observed address with its own. That was not built: behind a NAT a racer could forge the private address, and would then be trusted for good.

## The attack on the checks

A separate review changed a crane's port three times, 0.3 and 2 s apart, with the checks and without them. There were one and eight connections, 0 to 60% of loss, and 0.25 and 45 Mbit/s, with ten seeds each.
The checks cost no message and no epoch, and opened no more trunks, beyond chance. `an_address_that_was_left_is_preferred_once_and_not_for_long` fails without either of its two rules.
The two tests whose set-up moved into helpers are as strict as before. A NAT that changes between two ports for each datagram was not tried.

## What these proofs do not cover

They show that no rule can *choose* the true address, or the true holder of a token, from what it has today. These remedies avoid that choice. They were weighed on paper, and none was built.

| remedy | it would mend | it would not mend, or would cost |
| --- | --- | --- |
| `hawser fleet` seals each token to its host's key. The wire stays as it is | a stolen file of a host that has its own key | By default the key is in the same file, so the thief is that end in every way. Hosts of 0.3 could not read such a token |
| A relay sends to every address that has answered | a racer's drops, while the true address is among them | Any bound on the addresses can be filled, and with none the relay multiplies a stream for whoever copies one datagram |
| The inventory pins each end's addresses | racers against ends with fixed addresses | a crane behind its carrier's NAT |

[The manual](../../../docs/limits.md#security) lists it.
