# H10. A full `/dev/shm` stops all new two-way clients

Status: fixed

It was mended together with [O2](../limits/O2-two-way-ports-after-a-boot.md), which has the cause, the fix, the tests and the rerun of the first case.
