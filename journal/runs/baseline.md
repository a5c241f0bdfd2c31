# The baseline

The tag `baseline` is commit **`f9762e5d77ce0b387e01e558bceb5216c27e1da4`**: the brief's own scheme, whole. Sources take the
quickest path within proportional shares; everything else is a dense repair of that path's window; relays add
dense recodings at four times their hop's loss after a cut. It sends 2.55 times the stream with all paths up
and 2.6 after a cut, whatever the paths are losing. Later work is measured against it.

## On real processes

`hawser lab FILE`, each on its own seed, five or six at once on a quiet 32-core EPYC. All sixteen passed, with no
breach and no late hand-over. CPU is µs for each message at sender, relays and receiver. With only 8 to 20 streams
to a process it is mostly wake-ups; [`docs/performance.md`](../../docs/performance.md) has it at 250.

| scenario | missed | worst stream | wire ratio | p50, p99 ms | CPU |
| --- | --- | --- | --- | --- | --- |
| `everyday` | 0 | 0 | 2.96 | 10.8, 13.5 | 22, 37, 19 |
| `fibre-cut` | 0.0025% | 0.028% | 3.51 | 30.0, 43.1 | 22, 43, 19 |
| `5g-cut` | 0.0019% | 0.018% | 3.72 | 11.7, 33.5 | 24, 50, 20 |
| `microwave-cut` | 0 | 0 | 3.59 | 11.4, 30.1 | 24, 50, 20 |
| `flapping-fibre` | 0.033% | 0.120% | 3.78 | 11.9, 42.9 | 24, 44, 21 |
| `no-feedback` | 0.0001% | 0.002% | 3.58 | 10.9, 40.2 | 23, 42, 19 |
| `short-fades` | 0.055% | 0.166% | 3.49 | 29.6, 45.6 | 21, 41, 19 |
| `thin-backhaul` | 0.0034% | 0.045% | 2.80 | 29.2, 44.4 | 27, 40, 18 |
| `uneven` | 0.053% | 0.184% | 3.52 | 29.7, 46.1 | 24, 45, 20 |
| `uplink` | 0.014% | 0.080% | 2.91 | 29.5, 44.5 | 21, 24, 19 |
| `blackout` | 6.6%, all numbered | | 3.14 | 10.7, 13.1 | 29, 52, 24 |
| `hostile` | 0 | 0 | 2.98 | 11.4, 28.3 | 30, 55, 27 |
| `relay-crash` | 0.0044% | 0.038% | 3.21 | 11.3, 38.1 | 23, 38, 20 |
| `relay-pool` | 0.077% | 0.367% | 3.51 | 30.1, 43.3 | 23, 64, 20 |
| `restarts` | 0; back in 220 ms | 0 | 3.26 | 25.0, 41.2 | 37, 54, 54 |
| `sick-path` | 0 | 0 | 3.14 | 10.7, 12.8 | 30, 50, 26 |

Runs on busy machines, a few commits earlier, did not all pass. Beside compilers, `fibre-cut` missed 0.41%, `uplink`
0.13% and 0.046%, and `thin-backhaul` 0.061%, each with the emulator stalling for 16 to 47 ms. On virtual machines
that lost 5% and 24% of their processor time to the hypervisor, `fibre-cut` missed 0.13%, `microwave-cut` 47% and
`restarts` 14%. None had a breach. A 60 ms deadline needs processors that are really there.

## In the simulator

At `4542397`, which has the same scheduler. All of `promises/` passes on its own seed and on 101 to 104; these are the
means. `frontier/` is on seeds 201 to 203.

| scenario | missed | wire ratio | | scenario | missed | wire ratio |
| --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 0 | 2.96 | | `short-fades` | 0.029% | 3.50 |
| `fibre-cut` | 0.0009% | 3.52 | | `thin-backhaul` | 0.0003% | 2.81 |
| `5g-cut` | 0.0002% | 3.70 | | `uneven` | 0.023% | 3.52 |
| `microwave-cut` | 0 | 3.64 | | `uplink` | 0.0030% | 2.91 |
| `flapping-fibre` | 0.017% | 3.82 | | `frontier/fibre-cut` | 0.0013% | **3.51, fails** |
| `no-feedback` | 0 | 3.59 | | `frontier/long-fades` | **0.30%, fails** | 3.51 |

- With all paths up, the shares of the sender's bytes are 39.7, 34.5 and 25.9%, for rates of 39.1, 34.8 and 26.1%.
- The checks can fail. `fibre-cut` with `--policy copies` misses 0.22%. `thin-backhaul` with `--recode off` misses
  0.011%, against 0.0002% with it on (four seeds).

The baseline was not tuned for cost. Its ratio after a cut is high because the relays' recodings come on top of
the sender's load: `uplink`, where they add nothing, shows dense windows at 2.9.
