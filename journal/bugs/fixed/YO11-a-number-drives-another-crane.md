# YO11. A crane's number gives a desk another crane

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** Two cranes' names were swapped. `hawser desk control 1 1 --fleet`, with targets that were older or newer than the host's file, exited with 0, and crane 2 got the commands.

**Cause.** The command turned the number into a name by `targets.json`, and the host went by that name. `status` and `explain` joined by name too.

**Fix.** The command asks each host what it calls that number, and the assignment has both, which the host checks under its lock. A name is refused if the host and the targets disagree about it.
The view joins by number and shows the host's name. `explain` asks by number (YO6), and warns of a name in dispute.

**Cost.** The keys `crane_id` in an assignment and `id` in a summary. A command by name fails between a run of `hawser fleet` that changes the name and its host's reload.

**Test.** `watch::names`, and `a_row_goes_by_its_cranes_number_and_has_the_name_that_the_host_gives`.
