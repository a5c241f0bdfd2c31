# ST2. A relay kept 128 bytes for each cookie reply

Status: fixed

Found by the outside test under faults and load (a model).

**How it showed.** With 32 cranes that could not hear it, a relay grew by 57 MiB an hour. One Initial that a path repeated 450 times a second gave 199.

**Cause.** The reply was a `Vec` that grew by `realloc`. glibc's `realloc` takes no block from a fast bin, so the freed ones piled up there.

**Fix.** The reply has its room from the start. Any growing `Vec` can do the same, so the programs also turn the fast bins off.

**Cost.** None was seen. The thread caches still serve small blocks. A program that links the library keeps its own allocator's settings.

**Test.** `a_relay_keeps_nothing_for_an_initial_that_is_repeated`. Before the fix, 10,000 replies cost 1,260 KiB.
