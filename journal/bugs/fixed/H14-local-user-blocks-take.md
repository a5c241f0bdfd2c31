# H14. Any local user can still make `take` fail

Status: fixed

It is the same bug as [X3](X3-local-user-blocks-take.md), which has the fix, the tests and the rerun of `cases.py H14`.
