# X6. A local user stops a worker thread with a file lease

Status: fixed

It was mended together with [O2](../limits/O2-two-way-ports-after-a-boot.md), which has the cause, the fix, the tests and the rerun of the first case.
