# Status

It is written with the last checks.
