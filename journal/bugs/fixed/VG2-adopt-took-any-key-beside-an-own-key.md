# VG2. `--adopt` took any key if the file that was copied back had an own key

Status: fixed

Found by the outside test of the fixes of monitoring, reloads and fleets (a model).

**How it showed.** With another fleet's key the run succeeded, and every host got new secrets.

**Cause.** Only derived keys and relays' secrets were tried against the fleet's key.

**Fix.** Tokens are tried too. If nothing in the output can show the key, as with own keys and no relay, the run says so.

**Cost.** With a wrong key, one more search of 4,096 versions.

**Test.** `the_tokens_of_a_file_with_an_own_key_show_a_wrong_fleet_key`. It fails on a build without the fix.
