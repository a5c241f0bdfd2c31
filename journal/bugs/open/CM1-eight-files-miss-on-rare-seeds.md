# CM1. Eight scenario files break a promise's limit on a few seeds in a hundred

Status: open; not traced

Found by [the record of 0.3.0 on many seeds](../../decisions/comparison.md#a-wrong-guess-that-the-ceilings-were-the-whole-problem), which lists them.

**How it shows.** Five miss too many messages, two report a loss late, and `twin-displaces-an-idle-end` had one needless hand-over in 64 seeds. None breaks safety. The usual eight seeds show none of it, but four in five fresh sets show one.

[Its script](../../../tests/open-bugs/misses/cm1-a-loss-is-reported-late-on-some-seeds.py) is expected to fail.
