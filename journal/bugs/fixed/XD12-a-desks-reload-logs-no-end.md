# XD12. A desk's reload logs no end

Status: fixed

Found by the outside test of desks (a model). It shares its cause, fix, cost and test with [LD9](LD9-a-desks-reload-logs-no-end.md).
