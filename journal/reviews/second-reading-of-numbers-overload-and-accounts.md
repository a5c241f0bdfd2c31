# A second reading of the tests since 564436ad

By a second reader (a model), who wrote none of them

It read the changed tests, judges, rigs and figures up to 27b32645, and ran nothing. So the order of the risks is a judgement.
It did not read the 15 new scripts of `tests/open-bugs` or their two rigs, and only searched the system cases. Paths are below `crates/hawser-cli/tests/program` unless they say otherwise.

## Old tests

| change | verdict | why, and the remedy |
| --- | --- | --- |
| the frame count, 26 to 28 | as strict | two frames were added, Longest and Missing. Longest and the flag `aside` have no vector that sets them, and the fuzzer forges neither by name |
| `a_pause_lasts_until_the_stream_is_resumed` | **looser, as YC2 asks** | it now fills the bucket before each step, so its second case is a new pause and no lasting one. Add: a paused stream stays paused at 900 ms in its bucket and resumes at 800, and one that runs is not paused at 900 |
| `…may_have_waited_for_a_frozen_host…` | as strict for another machine | the same machine now has the opposite rule (KD13), and its own test. The answer is no longer held to `openapi.json`, and `too_old` may stand anywhere in it. Compare the field `error` |
| the tests of `arrival.rs` | as strict, with one gap | a date from the future is now refused, not clamped. Only `i64::MAX` tests that. Add a date one minute ahead |
| three lines of `api/following.rs` | as strict | each still demands one whole line, which now says more |
| the test of `unserved.rs` | as strict | it moved to `account/tests`, with the same 8 notes, 500 ms and 7 s. The gap starts a step earlier, since the grace now runs from the first black look |
| the stand-ins of `deploy.rs` | stricter | `set +e` is how a remote shell runs. `is-active` was a start before |
| `desk/count.rs`, `picture.rs`, `note_file.rs`, the `receive` helper, `refusals.rs` | as strict | new names and signatures, and a retry after an interrupted read. A run's low 16 bits now count its breaks |
| `Terminal::start`, `a_release_beats_an_earlier_assignment…` | stricter | both have lost their excuse for `too_old` |
| the model of control, the scripts of XS5 and XS7 | stricter | a judge of grants, more cases, JM4 no longer expected to fail, and lower bars |

30 scripts were removed, and each has a test in its place. These prove less than their scripts did:

| script | what is lacking | remedy |
| --- | --- | --- |
| **XF8** | the bug is still open in part, and has no expected failure. Its test plays the rule alone, so nothing fails if the sockets ignore that | bring the script back, for the missing line in the log and for a relay |
| YD4, KL13, XU6, XU7, YO4 | only the rule is played, on made-up input | keep the scripts as checks that must hold |
| XO9, XO10, XU4, XU5 | the connections are made up by the test's own model | the same |

QM10, QM11, QM17, QO3, QO4, QO6, QO12, QO16 and QO17 are listed as fixed with no test.

## New tests that can fail by chance, likeliest first

| where | how | a remedy as strict |
| --- | --- | --- |
| **`watch/desks/drives.rs:27` and `:34`** | it closes port 7410 and binds it again at once, twice. A child that any other test is starting holds the old socket until its `exec`, so the bind fails. This needs no stall | bind in `eventually`, as `clocks/marks.rs:270` does, also in `application` |
| **`tunnel/control.rs:838`** | it wants `FAILED` at once, after a wait for the console and not for the crane. And the kernel sweeps failed entries every 15 s once all namespaces together have 128 | assert `INCOMPLETE` before the release, and wait until it is no longer so. With 1,000 solicitations it cannot end by itself |
| `hawser-daemon/src/adapters/tunnel/desks/tests.rs:155` | the same second bind, if a test of that program starts a child | bind in `eventually` |
| `api/counts.rs:481` | pictures that wait at a stalled crane through its reload are refused. They get numbers at the recorder (QL3's cost), but are not in `sent` | before the edit, wait until the crane has numbered all that the camera sent |
| `api/counts.rs:421` | if the host's stop ends the recorder's epoch, the gap is in `lost_after_end`, which the sum leaves out | add it, as line 387 does |
| `api/following/numbers.rs:139` | ten scans can pass within one tick, so the desk may lack its place in the count when the crane is stopped | go on until a scan is confirmed in the crane's status |
| `api/arrivals.rs:40` and `:78` | if the host stalls for 400 ms at the handshake's end, the request comes before its first look at the idle connection. It then rightly counts from the connection, and is `too_old` | begin the 600 ms after the host has answered another request |
| `rings/absences.rs:95` | it takes the stream just after killing its reader. A service that has not seen that yet says `InUse` | take it in `eventually` |
| `bindings/gstreamer/tests/pipelines.rs:983` | a loss that is posted between reading the bus and the stop is in neither list. It needs a stall of seconds | collect the bus with a sync handler until the stop |

## Old tests that the product's changes put at risk

| test | change | how, and the remedy |
| --- | --- | --- |
| **`with_stalls`, `watch/desks.rs:136`**, and so each `expect_view` | YO4, QM10 | it predicts the row from the desk's connections. The view now has a desk's misses from the drive's account, which leaves out a first step and earlier cranes. After a stall the two can differ for a minute, and the wait is 30 s. Predict from `own` in the desk's summary, and still demand that stalls explain it |
| `expect_every_number_once`, `api/counts.rs:152` | CI8, QL3 | the recorder's numbers must equal the crane's. Pictures that the crane refuses after a host's epoch, while a desk may drive, now get numbers too. It matters in the direct cases, if a stall ends an epoch. Allow at most the crane's own count of refusals more |
| `incidents::random` | the new rules of causes | some `unknown` become a named cause, and over 1% wrong fails. It was near its bar beside other load already. Measure it there before the merge |
| `many_peers`, `neighbours::`, the system's swarm and loaded cases | XS3, YC4 | a starved thread with over 16 busy connections now puts some aside, with `link_down` and perhaps a takeover, and pauses sooner. Not traced to an assertion. Play them once on crowded cores |

## Weak tests and fitted bars

No new test is without an assertion.

| test | flaw | remedy |
| --- | --- | --- |
| `a_driver_and_a_recorder_get_numbers_for_what_a_cranes_reload_cuts_off` | it never looks at the driver, which was half of QL3 | demand the driver's `lost_after_end`, as the next test does |
| `a_recorder_gets_numbers_for_the_pictures_between_a_hosts_stop…` | it passes if no picture comes, or if an epoch had ended. It caught its bug in 2 of 3 runs | repeat until a picture has come from the desk's copy |
| `the_time_after_a_direct_drive_is_no_incident` | **fitted:** any incident under 3 s passes, and the bug's is about 3.75 s here. So stalls of 0.75 s in all hide the bug | excuse only a gap that a standstill explains |
| `a_receiver_that_has_lost_most_of_its_core…` | **fitted:** 1.4 s lies between 1.2 now and 1.7 before. The promise is 300 ms, as its comment says | add 300 ms as an expected failure of YC4 |
| `at_three_times_its_capacity…` | **fitted:** two seconds are not judged, and the third needs a quarter. Its comment says so | add those seconds as an expected failure of XS3 |
| `it_sends_singly_for_long…`, `a_receiver_that_always_asks…` | 9, 22 and 400 repeat what the code does | derive them from the constants |
| `an_endpoint_that_is_opened_again…` | "they arrive" waits only until they are sent | wait for the receiver's count |
| the expected failure of QO13 | a start or a reload that hangs fails with the same words | give the last wait its own |

## Since then

The first eight of the new tests that could fail by chance have their remedy, and the test of a crane's reload holds the driver too. No second reader has seen those changes.
`with_stalls` and `expect_every_number_once` are unchanged, and so are the other weak tests.
