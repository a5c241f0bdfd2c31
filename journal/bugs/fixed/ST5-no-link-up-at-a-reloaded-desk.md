# ST5. A desk that was reloaded or restarted after `link_down` never got `link_up`

Status: fixed

Found by an outside test (a model).

**Cause.** Only the desk's port remembered its report, and a new port began as up.

**Fix.** That of [ST1](ST1-no-link-up-while-the-desk-is-idle.md). A port now only passes the reports on.

**Test.** `a_desk_that_restarts_in_an_outage_hears_before_its_next_picture_that_this_is_over`.
