# Y7. One cameras bye ends the desks player

Status: fixed

Found by the outside test of field conditions (a model).

**How it showed.** One camera's clean stop ended the desk's player.

**Cause.** The splice passed its BYE on, although the joined source goes on.

**Fix.** It cuts the BYE off.

**Test.** `a_player_gets_no_bye_and_no_report_of_a_source_that_it_does_not_know`. It failed before the fix.
