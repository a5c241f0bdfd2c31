# OG4. On a starved machine, a take with no date fails just after a release

Status: fixed

Found by [the outside check under load](../../runs/check-under-load.md) (a model), on real processes. It errs towards a stop.

**How it showed.** With twelve copies on three busy cores, `of_two_takes_if_free_just_one_succeeds…` failed in 14 of 45 runs, and in 16 of 45 with the fix of OG2. In 7 and 5 of those, a take that followed a confirmed release gave `not_free`. The others failed at one of its two last assertions.

**Cause.** A process's first TLS handshake seeded the library's random numbers by the processor's jitter. That took about 25 ms of processor time, on the listener's thread. On a starved core it lasted over a second, so the listener took it for a stall of the machine, and dated the next seconds' commands from before it.

**Fix.** The seeding is done when the certificates are loaded. That also takes it out of the round trip that dates a command with `--host`.

| copies of the test, and busy loops, on three cores | failed before | after |
| --- | --- | --- |
| 12 and 12 | 0 of 24 | not run |
| 16 and 24 | 26 of 32 | 0 of 32 |
| 24 and 45 | 48 of 48 | 0 of 24 |

The test is unchanged, and no other shows the fault, since that needs a starved core. All those failures were `too_old`. The `not_free` of the first report fits a stall at the losing host alone, but did not show again.

**A wrong guess** was the date of a request that has waited in the listener's queue. That rule stays: a host that is held up for over 100 ms can refuse a take with no date just after a release, since it cannot know which was given first.
