# UC1. Two targets with one `instance` stopped the service level of the whole port

Status: fixed

**Found by** the outside test of the operator's tools (a model).

**How it showed.** One crane was given a model, and another's outage of 60 s counted as good. With hosts of one name in two centres, there was no level at all.

**Cause.** The first rule divided by `up` on `(job, instance)`. One duplicate failed the whole rule, and the next rule took its last values again.

**Fix.** It divides by the steps in which any target had that name. So a host's old and new series each count for their share. To match on all labels would count both in full, and hide an outage.
The other joins in the rules are with sums over their own labels, or are `and` and `or`, which take duplicates. The dashboard has none.

**Not covered.** A host that enters or leaves the targets counts for the whole of those four minutes as it did in its part of them. By reading, that can hide so much of a move's outage.

**Test.** The case "Two targets have one name" of `service-level.test.yml`, which failed before.
