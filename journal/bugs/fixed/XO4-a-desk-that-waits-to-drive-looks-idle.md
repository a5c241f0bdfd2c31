# XO4. While its only host is stopped, a desk that holds control looks idle and sound

Status: fixed

Found by the outside test of the operator's tools (a model), on real processes.

**How it showed.** The crane's only host was stopped. Its driver was listed with no crane, had no trouble and got no `link_down`. It drove again at the host's start.

**Cause.** A host listed a waiting desk only for a crane of its own file. A desk with no route called all its connections unused.

**Fix.** Any host that hears the desk lists it as `waiting`. Its last connection keeps the drive until another has brought a message, and its ports get `link_down`. A host lists a desk that another serves as `elsewhere`.

**Cost.** The key `elsewhere` in the API.

**Test.** `a_desk_that_waits_for_its_stopped_host_says_so`.
