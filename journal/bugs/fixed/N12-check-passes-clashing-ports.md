# N12. `hawser check` passes a file that cannot start

Status: fixed

**How it showed.** Two paths listened at `[::]:7300` and `127.0.0.1:7300`. `check` passed the file, and the endpoint did not start.

**Cause.** The check compared addresses only within one family, but a socket at `[::]` takes IPv4 too.

**Fix.** `[::]` clashes with every address, and `[::ffff:127.0.0.1]` counts as `127.0.0.1`.

**Test.** `setup::check_refuses_just_those_pairs_of_addresses_that_cannot_both_be_bound`.

**The first case** (`suspected.py check_ports`): `check` refuses the file, and names both paths.

**Cost.** None.

## The attack

The change was only read, and nothing was found. No new case was run.
