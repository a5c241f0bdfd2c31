# Release builds are optimised with a profile

**The problem.** The centre of `250-cranes-both-ways` took 7.5 µs a message, where the bar is 5.4. No function has over a twentieth of its time, so only a change to all of them can gain much.
**The bar is missed.** The profile gains 6% at the centre and 4% at the cranes, and nothing at the relays. [Fewer turns](fewer-turns-at-a-centre.md) has the other trials, and where the rest goes.

## What it gains

At full size on 32 cores of an AMD EPYC, for 22 s, by turns, with fat LTO. The last two columns are one commit, which also had two changes that were taken out again.
The profile has been trained anew since, with `bench relay` added, and that one is not timed here.

| | 0.3.0 | no profile | with it |
| --- | --- | --- | --- |
| the centre, µs a message | 10.92, 10.84, 10.98 | 7.40, 7.40, 7.40 | 6.94, 7.09, 6.92 |
| the cranes | 14.26, 14.35, 14.50 | 13.38, 13.42, 13.41 | 12.88, 12.75, 12.85 |
| the relays | 8.35, 8.44, 8.39 | 8.58, 8.62, 8.50 | 8.67, 8.54, 8.59 |
| the applications | 5.28, 5.24, 5.27 | 5.51, 5.45, 5.51 | 5.53, 5.44, 5.52 |
| video missed, % | 0.042, 0.16, 1.2 | 0.016, 0.024, 0.017 | 0.016, 0.14, 0.016 |
| its median, ms | 31.1, 31.2, 31.4 | 31.5, 31.7, 31.6 | 31.5, 32.1, 31.4 |
| the commands' median | 29.4, 29.4, 29.5 | 29.2, 29.4, 29.4 | 29.2, 29.6, 29.2 |

The worse run with the profile was in the round in which the hypervisor took most. The service's code grows from 20.1 to 23.6 MB.
With 20 cranes on four cores and thin LTO, the centre took 0.88 and the relays 0.93, as ratios to the applications' time. So again only half of a local gain is left at full size.

## The design

| option | |
| --- | --- |
| A script that builds, trains and builds again | It doubles the build, and `cargo install` would gain nothing |
| `-C profile-use` in `rustflags` | The path must be absolute, and it would apply to the tests' builds too |
| `rustc-workspace-wrapper` | Cargo hashes its absolute path into every symbol |
| **`rustc-wrapper`, and a committed profile of 0.8 MB** | Go's `default.pgo` is the same idea |

- **A profile knows a function by its symbol,** and Cargo's `-C metadata` changes that with each feature and setting. So the wrapper replaces it by the package's name and minor version.
  Our first trial gained nothing, silently: the two builds differed in `debug`.
- The file is named for its compiler and target. Any other builds with no profile. A function that has changed is compiled as without one, so a stale profile loses its gain slowly. Version 0.5 will match none of it.
- Only our own crates get it, and functions with under 2,000 counts are left out. Otherwise the handshakes would be compiled as cold code. For the same reason nothing is optimised for size.
- The lab kills its processes, so the counters are mapped to their files. That rules out value profiles.
- It is trained on small runs of six scenario files and `bench relay`. One of them is `both-ways` with faults, so the figures above are for traffic that it has seen. The bench brings some fifty functions of the lab and the simulator into it.

**Not measured:** the usual cutoff for hot code, which would make the program smaller, and the speed of paths that the training lacks, such as the tunnel and the desks. CI makes no release build with the profile.
