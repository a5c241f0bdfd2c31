# XC3. A receiver's crash leaves an unordered stream's gaps with no number

Status: fixed

Found by the outside test of the core (a model). It shares its cause, fix, cost and test with [XC2](XC2-crash-leaves-messages-in-hand-with-no-number.md).
