# T8. A downgrade releases a crane that lists its consoles

Status: fixed

**Who found it.** A black-box test, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** A crane was stopped, and started with 2b92335. It obeyed nobody until a `take`.

**Cause.** The fixes of H1 and H2 added words to the file's first line. The old program takes all the rest of that line for the controller's key.

**Fix** (`state/line.rs`). The new words are on a second line. The checksum still covers both, and both earlier forms are still read.

**Test.** `an_earlier_version_can_read_the_line_and_write_over_it`.

**Cost.** The file's form has changed. Builds between 2b92335 and this one read only its term and its controller.

**The first case again:** it holds.

## The attack

By a second black-box test, on real processes. The fix held in three cases, one run each.
