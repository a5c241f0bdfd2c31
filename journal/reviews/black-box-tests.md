# What the black-box tests found

On 2027-01-06, black-box tests, made apart from the code, tried to break the unchanged programs, as separate processes, through the interfaces that users have.
They had the brief, the promises and the list of known bugs. Each find had to repeat, and to pass without its trigger. The bugs are [T1 to T34](../README.md).

| part | finds | what held |
| --- | --- | --- |
| the core, with a checker of its own | T28, T29, and the leads to T30 to T33 | Safety, in 94 runs with 11.3 million sends. 605 outages of a crane or a relay caused no takeover |
| the clients and connectors | T10 to T13, T19 to T26 | 311,000 datagrams through 119 faults. 185,000 sends from Python through 48 |
| the operator's tools | T1 to T9, T14 to T18, T27 | About 170 restarts of relays, 453 edits of paths and gateways, and 6 upgrades |

The first black-box test checked its record against about half of the promises. It did not check P20, P28, P33, P35 to P38, P44 to P62 or P64 to P67, and had no proper case for P10, P11 and P34.
Nobody ran the units under systemd itself.

## The attacks on the fixes

New black-box tests then attacked the fixes, and then the fixes of what they had found. **Every one of them found something.** T34 came from there, and each bug's file has the rest.
The first fixes of T3, T6, T10, T12, T15 and T21 had faults of their own. That of T15 had five forms, and the last was undone.

## What we got wrong

- **The outside checks never edit a fleet, replace keys or change an id.** Most of the bugs in which a crane obeyed the wrong console were there, and needed no fault at all.
- **Three changes made a test weaker while they mended something else.** Second readings found them, and they are strict again: see T2, T3 and T6.
- **The search has not ended.** The last black-box tests still found bugs, so expect more.

## Leads that nobody followed

- At 10,000 messages a second with a deadline of 5 s, about 1,400 are lost in a cut, by number. Up to 97 were with no cut.
- Twenty light streams lost up to 45% on busy cores with no alarm. That is probably T32.
- Under starvation, two runs got a `late` report for earlier numbers, although they had `same_host`.
- Two initiators with one id and one state directory share the file `generation-ID`.
- `Stream::restart` can undo a removal by another thread.
- After a pause of a GStreamer pipeline, a message can be shown up to one deadline late with no notice: see T11.
- The alert `HawserOverloaded` need not fire for an end that raises the alarm but pauses and drops nothing.
