# OA11. A recording that is cut short is judged to fit

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** A copy that broke off before a fade of 2 s was judged FITS.

**Cause.** Nothing compared a trace's length with the recording's.

**Fix.** `Recording::load` does. `survey.toml` could lose its last tables in the same way, so its first line now announces its last.

**Cost.** Each trace is read once more. A `survey.toml` of c538f867 has no such lines, so a cut between its tables can still pass.

**Test.** `a_recording_with_any_file_cut_short_is_refused` cuts three files at every byte.
