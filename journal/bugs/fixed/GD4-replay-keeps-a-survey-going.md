# GD4. Replay keeps a survey going

Status: fixed

Found by the outside test of guards (a model).

**How it showed.** Replays of a dead prober's datagrams kept its survey going, and the next one was refused.

**Cause.** Any order counted as a sign of life. A silent survey was also ended before the newcomer's cookie was checked.

**Fix.** Only an order with a later time counts. A newcomer must show its cookie first.

**Test.** `replays_keep_no_dead_survey_going_and_end_no_silent_one`.
