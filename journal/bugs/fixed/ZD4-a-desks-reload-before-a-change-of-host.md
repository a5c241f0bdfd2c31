# ZD4. A desk's reload just before a change of host leaves commands with no number

Status: fixed

Found by the outside test of the fixes of control (a model). It shares its cause, fix, cost and test with [XD11](XD11-a-drain-leaves-a-crane-with-no-numbers.md).
