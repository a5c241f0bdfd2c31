# XF9. While the journal stalled, one warning stopped all reloads and look-ups of names

Status: fixed

Found by the outside test of troubles from the field (a model).

**How it showed.** With standard error full, a path did not follow its name in 15 s, and `hawser reload` did not return.

**Cause.** `errln!` blocked, also under the reloader's lock. Only standard output had a queue.

**Fix.** In `hawser endpoint` and `hawser relay`, every `errln!` goes to a bounded queue with a thread of its own, from the start on. What is dropped is counted in a warning.

**Cost.** One thread. A line may come a moment after the event that it is about. The end of the process waits up to a second for the reader.

**Test.** `a_stalled_reader_of_errors_holds_up_no_reload_and_no_stop`, for an endpoint and a relay. It failed before the fix. The script holds.
