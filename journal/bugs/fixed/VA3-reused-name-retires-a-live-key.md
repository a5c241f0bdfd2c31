# VA3. A name that is used again retires a live key

Status: fixed

Found by the outside test of the fleet's fixes (a model).

**How it showed.** A host with its own key was renamed, and a new host got the old name. The live key was retired.

**Cause.** A regression: the old name kept the key, and only changed files counted as holding one.

**Fix.** An own key follows its machine to a new name, and no key is retired while any file has it.

**Test.** `a_key_that_went_with_its_host_to_a_new_name_outlasts_a_new_host_of_the_old_name`.
