# Fuzzing past authentication

`scripts/fuzz` runs the targets of `crates/hawser-fuzz`. The first campaign is under way.
