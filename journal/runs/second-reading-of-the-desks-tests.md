# A second reading of three changed tests of desks

A model that had not written the changes compared each with its earlier form.

| test | finding | now |
| --- | --- | --- |
| `api/desks.rs` plays the route through a host | As strict as in 0.3.0, which had no other route: no assertion has changed. But nothing showed that a ring or a linked crane drops a displaced direct driver's commands | those two tests play both routes, and pass |
| `api/following.rs` | Looser in two places. It took "directly" out of each listed line, so either route passed as the other. And a drained host's list of a direct driver was not checked at all | both are exact, and pass |
| the judge lets `keep_driver` keep a drive | Right, since that is the promise. But it also excused a drive after such a take that was given before a later command, and so cannot have acted | it uses the rule of all other takes. A new story of its self-test failed before |
