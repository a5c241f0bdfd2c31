# Z38. An idle peer's death is noticed slowly

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** None exists for the notice: until its keep-alive is due, a dead peer and an idle one both send nothing. A standby's question could make the crane call its controller, which would hasten a takeover. There was no time for that.

**Test.** `an_idle_cranes_death_is_noticed_within_500_ms` is expected to fail.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A peer dies | That is noticed 120 ms after its last packet on the slowest path. If it was idle, that and a takeover take one `keep_alive` more | Shorten `keep_alive` |
