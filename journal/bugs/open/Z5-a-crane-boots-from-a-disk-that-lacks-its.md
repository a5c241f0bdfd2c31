# Z5. A crane boots from a disk that lacks its release

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** The script of RS3 shows one case of it.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A crane with no list of consoles, or whose console has `take_waiting`, boots from a disk that lacks its release. A run by hand does not read a service's disk | It runs again | List the console, and leave `take_waiting` off |
