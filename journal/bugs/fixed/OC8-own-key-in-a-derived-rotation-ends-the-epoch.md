# OC8. A second rotation during a first ended epochs

Status: fixed

Found by the third outside test of the operator's tools (a model).

**How it showed.** A crane had `also_accept_key_version = 1`, and its host got `"derived NEW"`. `hawser fleet` said nothing, the connection restarted, and the edit could not be undone.

**Cause.** `hawser fleet` asked only whether the ends could shake hands. The ends restart if a key leaves as another comes.

**Fix.** It also asks the ends' own rule, `PeerSettings::is_rotation`, and refuses such an edit unless it comes with a revocation.

**Cost.** One more deployment for such an edit.

**Test.** `no_second_key_takes_the_place_of_another`. It failed before the fix. The finder's script holds now.
