# Status of the work on 0.2

For each open issue: its bars, the figure reached, the commit that it was measured at, and what was noticed and left.
The work started from e54722b. Version 0.1.0 is 53175ca.

## Issue 20: fix what the redesign broke

### Paths and scheduling

Not begun.

### Connections and the work budget

Not begun.

### The runtime

- Finding 7 is fixed: no reload or stop waits for a dead peer. Three tests in `program/reload.rs` fail at e54722b.
- The flood of the log was real, and epochs and link changes could cause it too. Each stream now has a limit on them.

### The swarm and the tests

Not begun.

## Issue 21: the endpoint and the wire format

Not begun.

## Issue 14: forty cranes a core

Not begun.

## Issue 16: the whole port

Not begun.

## Issue 22: real radios

Not begun.

## Issue 23: modems, hosts and the library

### Modems and hosts

Not begun.

### The library

Not begun.

## Issue 15: all of a crane's traffic

Not begun.

## Issue 24: the release

Not begun. It comes after all the others.
