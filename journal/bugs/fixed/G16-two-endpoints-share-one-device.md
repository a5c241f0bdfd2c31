# G16. Two endpoints share one device

Status: fixed

**Found by** the outside test of connectors (a model).

**How it showed.** A second endpoint with the default `device` started, and took about half of the first one's flows.

**Cause.** The kernel adds a queue to any multi-queue device of that name.

**Fix.** An endpoint asks how many queues the device has, before and after it opens its first. With any other queue it does not start, and says so.

**Cost.** Two netlink requests at the start.

**Test.** `a_second_endpoint_does_not_join_the_device_of_the_first`. With the old program the second endpoint never ended.
