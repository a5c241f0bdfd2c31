# YO8. A host that has grown by reloads keeps the threads of its start

Status: open

Found by the outside test of the operator's tools (a model).

**How it shows.** The rolling upgrade started a host with one crane, and reloads gave it 96. It had one worker where a start gives three, and nothing said so.

**Cause.** `Placement::new` counts the threads once, since a connection cannot move without losing messages.

**Why it is open.** The upgrade's steps now set `threads` first, which avoids it there. A host that grows in any other way still has it, and a reload does not warn by the running threads.
If `hawser fleet` wrote `threads` while cranes are left out, the hosts would refuse the first file of the whole fleet.
