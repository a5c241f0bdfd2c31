# XS1. A large host took its own gateways' source ports

Status: fixed

Found by the outside test at the system's limits (a model). It shares its cause, fix, cost and test with [XL10](XL10-rtcp-comes-from-a-new-port.md).
