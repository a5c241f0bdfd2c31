# XD10. A takeover leaves a desk with no numbers

Status: fixed

Found by the outside test of desks (a model). It shares its cause, fix, cost and test with [XO6](XO6-a-hosts-restart-drops-confirmed-video.md).
