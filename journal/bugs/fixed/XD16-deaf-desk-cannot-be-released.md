# XD16. A deaf desk cannot be released

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A desk could send, but heard nothing. Each release answered `unconfirmed`, although the first had freed the crane.

**Cause.** The host waited for a desk as long as it heard it.

**Fix.** If the desk still claims its crane when the time is over, the release succeeds on that crane's fresh word, with `"connected": false`.

**Cost.** It takes the whole 2 s.

**Test.** `a_desk_that_hears_nothing_is_released_on_the_word_of_its_crane`.
