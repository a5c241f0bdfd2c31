# Q18. A report says that a dead stream resumed

Status: fixed

Found by the outside test of monitoring (a model).

**How it showed.** The page said "It resumed in 5060 ms" of a stream that never delivered again, and "in 0 ms" of one whose sender stayed dead.

**Cause.** The verdict had only the longest wait, and the run's end closed that wait.

**Fix.** It counts the streams that never resumed, and the text, the page and the JSON say so. The promise is broken if both ends ran and sent for 500 ms, and untested otherwise.

**Test.** `a_stream_that_never_delivers_again_is_not_said_to_have_resumed`. It was only run after the fix; the finder's script fails before it, and holds now.
