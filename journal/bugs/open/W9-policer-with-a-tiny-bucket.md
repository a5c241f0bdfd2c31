# W9. A policer whose bucket holds two packets takes half of a video

Status: fixed in part

**How it shows.** The only path has a policer at its `rate`, with a bucket of 3,000 bytes. The simulator misses 56% of the first 6 s. Buckets from 8,000 bytes on [are mended](../../decisions/one-planner.md#a-policer).

**Cause.** The shortest burst is 0.5 ms and one packet, which is 3,800 bytes at 40 Mbit/s. When that loses too, the sender takes the loss for a radio's, and goes back to long bursts.

**Tried.** The trial began at one packet's time, and any loss under 1 ms took it back there. The scenario then missed 4 or 5 of 6,000, and passed on 100 seeds.
But `found/RG1-video-on-one-clean-path.toml` missed 0.33%, so it was not kept. Only to go below 0.5 ms after a failed trial missed 0.11%, and broke three tests of short queues.

**Lead.** A worker lets a pacer's timer be 0.5 ms late (`end_turn`), which probably leaves a path with a shorter burst idle. That must follow the burst first.

**Test,** expected to fail: `open/W9-bucket-of-two-packets.toml`, in `crates/hawser-sim/tests/`.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| The only path has a policer whose bucket holds two packets | Half of a video can miss | Ask for a bucket of 8,000 bytes or more |
