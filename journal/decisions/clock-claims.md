# A clock claim that `init` can write

## The problem

With no claim about clocks or delays, the clock bound loosens by 0.2 ms a second while the fastest return path is cut. On the
port's paths that makes microwave useless. `hawser init` wrote no claim, and `hawser check` said "ok".

`promises/fibre-cut`, one stream, for ten minutes after the cut, with the settings parsed from the files that the program writes
(`scripts/test --test program long_cut -- --show-output`):

| files | on time |
| --- | --- |
| `init`, with `same_host` | 99.999% |
| `fleet`, with the inventory's `min_delay` | 99.999% |
| either, without that key | 97.6% |

A false claim is worse than none, because it makes messages silently late. And `init`'s files are edited and copied to other machines.

## The options

These were weighed by reasoning. Only the last was built.

| `init` writes | why not |
| --- | --- |
| `min_delay` of 8, 25 and 40 ms | False on loopback, where it raises an alarm, and unknown anywhere else. |
| `clock_error = "0s"` | True on one machine, but it stays in the file after a move. A wall clock that is off by less than the fastest one-way delay contradicts nothing. |
| a claim that holds while all addresses are loopback | Loopback can be a tunnel to another machine, and two network namespaces of one machine are not loopback. |
| a claim tied to `/etc/machine-id` | Cloned images share it, and containers may have none. |
| a claim tied to the boot id, written in the file | It lapses at the next boot. |
| nothing; the ends notice that their wall clocks have the same offset from their monotonic clocks | Two devices with no battery clock both have an offset of zero. |
| `same_host`, verified by the ends | Chosen. |

## The choice

`same_host` is a `clock_error` of zero on a time scale that belongs to one boot of one kernel: the monotonic clock plus 60 bits of the
boot id. The protocol already checks such a claim against every sample, and between two kernels it is wrong by years. So the wire format
did not change, and a step of the wall clock does not disturb it. The systemd unit lost `ProcSubset=pid`, which hid the boot id.

`fleet` writes for many machines, where only the operator knows the delays. So it refuses an inventory that does not state them.

## What it does not cover

`check` cannot know a path's real delay. It accepts any stated `min_delay`, even zero. The running receiver's `clock_uncertain` covers
that case, on the assumption that each path is about as fast both ways.
