# S10. An urgent stream has 99.1 to 99.9% beside others

Status: fixed in part

**How it shows.** The stream has 99.9% alone. Four seeds have a `target_miss`, two an upload and a queue of 3 ms, and three a deadline of 10 to 15 ms with fades of 10 ms.

**Cause.** In seed 770064133 only two thin paths outlast a fade of the wide one. A lower priority left a thin path only if its own packet took the whole slack. The urgent packet's own time there was not counted.

**Fix.** `is_blocked_by` in `path/mod.rs` counts that time too. The stream of seed 405106242 has a deadline of 923 ms, and passes since the fixes of K4 to K6.

**Tests.** `found/S10-*`.

**The first case** (`run S10-`) passes in all three files. Of six other seeds, 404139386, 404171852 and 405112793 pass, which was not traced either.

**What is left.** 770100762 (a queue of 3 ms), 770095814 (a short deadline) and 770053175 (a `target_miss`) have 99.3 to 99.7%. Expected to fail: `open/S10-upload-fills-a-short-queue-*`.
`open/S10-short-queue-seed-770107294.toml` has passed since the fix of [N11](../fixed/N11-hidden-pause.md), by chance, so it is not in `known-failures.txt`.

They are now traced, in part:

- **770100762.** Duplicates overflow a queue of two packets, which never stands. So the upload sees only loss, and does not give way. Letting it give way to loss beside a *peak* of the delay mends the file.
  But each burst on a radio then counts too: an upload that fits lost 9.4%, against 0.9%, so that was left out. Counting only scattered losses was tried next: two or more gaps in an interval, beside a peak of over 1 ms.
  The file then passes, but only with 3 commands missed in place of 5, and with three gaps it fails. In 60 random mixes of an upload and commands, the commands missed 14 with and without it, and the upload had 92.0% both times. So no gain was shown, and it was left out.
- **770053175.** Only the session's first message is lost. In the first 30 ms the clock bound is 39 ms too loose, so no path seems in time for it. How the other streams bring that about was not found.
- **770095814.** The commands have 2 ms to spare on a path of 1.9 Mbit/s, which the other streams do not use. The likely cause is their part of the control packets there. That was not proved.

**Cost.** The lower priority loses such a thin path as cover, while a better one works.

**Tried.** Do not take the rule that [the swarm's entry](../../runs/swarm.md) left out, repeats under a `target_miss`. It mends two seeds, and stalls another stream for 1.4 s in 404199095 and 0.8 s in 405129270.

## The attack

A separate review only covered the fix for thin paths, and found nothing. The moved files are unchanged. The seeds that are left were not traced.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. Figures are from the simulator, unless they say otherwise.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| An urgent stream shares a path with an upload, and has a `target_miss`, a queue of 3 ms or a deadline under 15 ms | It can fall to 99% | Avoid those |
