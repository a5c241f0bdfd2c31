# G8. A reload that replaces all of a crane's consoles leaves its tunnel dead

Status: fixed

Found by the outside test of connectors (a model).

**How it showed.** One reload removed north and added south. South's take succeeded, but no packet passed either way.

**Cause.** The tunnel kept a peer's identity only if the peer kept a key. The reload keeps a crane's connection with none, so its streams had an identity that no table knew.

**Fix.** The tunnel asks the reload's own rule, `PeerSettings::goes_on_as`, about each running peer. The table also keeps the identities of the running settings, for a reload that is rolled back.

**Options that were rejected, by reasoning.** The `id` alone as the identity: a reload may give it to another peer while the first is still closing.

**Cost.** One more copy of the settings in each reload.

**Tests.** `a_console_reaches_a_crane_whose_whole_list_one_reload_has_replaced`.
