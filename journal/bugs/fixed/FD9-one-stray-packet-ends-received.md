# FD9. One stray packet made the rest of a sound epoch count as `passed_on`

Status: fixed

Found by the outside check of the first fixes (a model). It came with the fix of FD4. No message is lost or named, and the service level is not touched.

**How it shows.** The host gets one multicast a second that it has not joined. Of a stream with one message a second, all ten were read and none counted as `received`. At 50 a second, 20 drops a second at the firewall did it within a second.

**Cause.** The host's count has every packet that reaches no protocol. A round with no later send, or with one drop within a bracket, gets no verdict. `Unseen` then holds for the whole epoch.

**Fix.** A first fix gave `Unseen` a count, so that a doubt cost only its round. The host's traffic still decided a message's outcome. Now [no counter does](../../decisions/gateway-evidence.md): every sound message at a gateway is `passed_on`, whatever else the host drops.

**Cost.** A gateway never says `received`.

**Test.** `a_firewall_that_drops_other_datagrams_costs_a_stream_nothing` demands exactly that outcome for each message.
