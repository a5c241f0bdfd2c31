# Watching without disturbing

**The problem.** An operator wants each stream's figures, and a centre may hold thousands of streams on threads that
share nothing and have 60 ms to spend. Monitoring must not hold packets up, must not grow with the streams, and must go on
answering when the process is in trouble.

## Reading the counters

The counters stay plain integers that only their worker touches. All that a message pays is one histogram bucket and one
sum. A watcher thread asks the workers for copies, and does everything else.

Copying takes about 1.6 µs for each stream (the median, on a crowded machine), so a worker with 1,000 streams would stop
for 1.6 ms. The first version therefore asked for 64 streams at a time, of one worker after another (73bc535).

That was wrong under overload, which I had not thought of. Each request waits for the end of a turn, and an overloaded
worker's turns are long. With 4,000 connected streams on four starved threads, the requests could take over three seconds
together, and `/metrics` answered 503: the alert for overload could not have fired.

| 4,000 streams, overloaded; 8 scrapes | failed | median | slowest |
| --- | --- | --- | --- |
| 64 at a time, one worker after another | 2 | 1.2 s | gave up at 3 s |
| all workers at once, and more at a time when turns are long | 0 | 1.1 s | 1.5 s |

That is one run of each, at a load average of 100 on 32 cores, so it shows the direction and no more. With 500 streams and
no overload, a scrape took 13 ms, of which 2.7 ms were the watcher's CPU.

## How many series

Everything for every stream is about 40 series each, or 160,000 for 4,000. Totals alone do not say which crane is in
trouble. So there are totals, and single series for the worst 32: 1,379 series with 500 receivers, and 1,293 with 4,000 of
which most were down. Three things follow.

- A stream's series appears only after the miss that earned it a place, so `rate()` never sees that miss. The process works
  out the last minute's share itself, and the alerts count troubled streams, named or not.
- Cranes that are switched off would take all 32 places. The troubles take turns at them.
- A sum over streams falls when one is removed, which Prometheus reads as a restart. The totals add up each stream's
  growth instead.

The alert for a lying relay first watched the path's state. A first sentence lasts four seconds and a scrape comes every
fifteen, so it now watches a count.

Paths later moved from the stream to the connection, and gained a second direction. A healthy peer with three paths and one stream then has
61 series, and the totals have 139. So the places now go to the worst 20 peers, which keeps a page under 1,500 series. Troubles are still
counted for each stream, from the paths in its own direction, so the alerts keep their meaning.

## Finding processes, and who may drain

A fixed default port collides as soon as a machine runs two processes, and an order over TCP needs a password. Each process
also listens on an abstract Unix socket. `hawser status` lists those from `/proc/net/unix`, they vanish with their
process, and the kernel says which user is calling. The TCP port can then give way to any free one, and be read-only.

The text format and the HTTP exchange are written here, over `httparse`, and `promtool` checks the result. No library was
tried: the server needs the caller's credentials and a bound on connections, and the format is three kinds of line.
