# KL10. A linked reader that died just after a new epoch lost the report of the one before

Status: fixed

Found by the outside test of the fixes of numbers (a model). It shares its cause, fix, cost and test with [KL9](KL9-a-linked-reader-that-exits-forgets-what-it-never-read.md).
