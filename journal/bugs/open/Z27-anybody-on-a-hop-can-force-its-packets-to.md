# Z27. Anybody on a hop can force its packets to be split

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A hop's MTU is below the size of the packets | Each packet takes two or three datagrams on that hop, and is lost if any of them is. Anyone on the path can cause that, and so overload a busy thread for a second or two. A full thread then leaves the path out beside a wide one | Send shorter messages |
