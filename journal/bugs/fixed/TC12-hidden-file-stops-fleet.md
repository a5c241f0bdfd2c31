# TC12. A hidden file of macOS stopped `hawser fleet`

Status: fixed

**Found by** the outside test of the upgrade (a model), as a lead.

**How it showed.** With `cranes/._crane-0001.toml` in the output, every run failed.

**Cause.** It read each name that ends in `.toml`, and that file is not text.

**Fix.** It skips names that begin with a dot, as no host's can.

**Cost.** None known.

**Test.** `hidden_files_such_as_those_of_macos_are_left_alone`, which failed before.
