# XL12. A large centre's restart moved some source ports

Status: fixed

Found by the outside test of clients (a model). It shares its cause, fix, cost and test with [XL10](XL10-rtcp-comes-from-a-new-port.md).
