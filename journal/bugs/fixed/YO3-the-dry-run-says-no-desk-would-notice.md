# YO3. The dry run says that no desk would notice, and desks lose their cranes

Status: fixed

Found by the outside test of the operator's tools (a model). It shares its cause, fix, cost and test with [YO2](YO2-the-dry-run-hides-what-desks-notice.md).
