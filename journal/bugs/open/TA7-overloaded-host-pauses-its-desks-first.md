# TA7. An overloaded host pauses its desks first, and takes in video that nobody watches

Status: fixed in part

Found by the outside test of the core (a model).

**How it shows.** The only desk, with the important crane, got 0 to 23%, while the host took in 15 to 77% of each unwatched crane.

**Cause.** A thread ranks a desk's stream by the desk's own importance and id.

**Fix, in part.** Each stream has a `StreamRank`, by default its connection's importance and id. A host gives both hops the crane's rank, with the controlling desk before the watchers, and puts a crane's stream that no desk has last. The line does not part a stream from its first copy. It moves back over unwanted streams by only 5% a step, unless the thread is nearly idle.

**What failed.** Each row adds to the one above. The machine was busy with other work, and the script's limit is 50%.

| change | the desk's mean share, in each run |
| --- | --- |
| none | 4%, 0% |
| the ranks | 29%, 31%, 40%, 25%. At the worst moments only the first stream ran, and its copy was paused. The line moved back by half or more in a step, and input then waited for over 100 ms |
| a stream stays with its first copy | 31%, 34%, 43% |
| unwanted streams return slowly | 58%, 56%, 47%, 59% |

**Cost.** After an overload, streams that no desk has return later.

**Left.** The desk no longer gets `overloaded`, but its video is not whole: the host has 93 to 95% of it, and the script still failed in one run of four. The line keeps trying unwanted streams until the thread is behind, and the second hop probably has no time left then. That was not traced.

**Test.** `a_host_pauses_what_no_desk_has_first_and_then_each_stream_with_its_copy` and `both_hops_have_the_cranes_rank_and_a_stream_with_no_desk_is_unwanted`. They need the new type, so only the script was seen to fail before the fix. For the rest, `tests/open-bugs/run ta7`. It needs three idle cores, and its load depends on the machine.
