# US4. Three links lose what one link recovers

Status: open

Found by an outside test of 0.3.0 (a model). The simulator shows it at 73dcd05f.

A stream of 3.8 Mbit/s has a deadline of 2 s, and three links of 20 Mbit/s that each lose 1%. All are cut for 0.5 s in every 10 s. It misses 1.7%, on three seeds. With only the first link it misses nothing.
With no loss on the links, three recover too. The longest gap is 1.5 s, against 0.8 s. The cause is not traced.
With deadlines of 2.5 and 3 s it misses 0.95%, and with 5 s nothing.

[Its script](../../../tests/open-bugs/misses/us4-three-links-lose-what-one-link-recovers.py) is expected to fail.
