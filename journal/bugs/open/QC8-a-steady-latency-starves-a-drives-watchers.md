# QC8. With a steady latency, a direct driver's watchers get nothing

Status: open

Found by the outside test of the core (a model), on real processes.

**How it shows.** With `delivery = "50ms"`, the driver gets 500 of 500 and a watcher none. Each is a numbered loss, and the host raises `copy_missing`.

**Cause.** The desk copies a message when it hands it over, so after it has held it for most of its deadline.

**Left.** Nothing was tried, for lack of time. The copy must leave when the message is decoded, and the clock's check must then cover it from that time.

**Test.** `tests/open-bugs/drives/qc8-a-steady-latency-starves-a-drives-watchers.py`, on request.
