# VW2. The port's view does not name two causes

Status: open

Found by an outside check (a model) of 16 faults on both routes. In none was a row `ok` while an assigned desk got nothing.

- **No application listens at the crane.** No command is obeyed, but CONTROL says only `lossy`, with `deadline missed`. The view does not ask the cranes. `hawser status` at the crane has `no_listener`.
- **A desk has crashed and restarted.** It then has no crane, so its former crane's row has no desk and no fault, although an operator sits in the dark. `hawser explain --fleet` has the restart.

[Its script](../../../tests/open-bugs/operations/vw2-a-restarted-desks-crane-shows-no-fault.py) is expected to fail.
