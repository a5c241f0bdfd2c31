"""The cases: each module plays some faults, and judges the record."""
