# A stream's time down is counted

**The problem.** A crane was dead for 30 s, and the centre's counters showed no loss and a miss ratio of 0. Its video had no numbers, and 1,500 commands counted only as sent.

| option | |
| --- | --- |
| guess the missing messages from the last rate | a made-up count, which is wrong for any stream that is not steady |
| let Prometheus average the trouble `down` | it misses an outage between two scrapes, as the monitor's own samples would, 5 s apart |
| **measure the time from each stream's events** | exact but for the time to notice a dead peer, and no work for each message |

The miss ratio is now the greater of two shares: messages missed, and time down. The wait for a first epoch counts in it only while it lasts, or every start would show misses for a minute.
A console that stands by counts its time apart. A sender also counts what its receiver has [confirmed](../bugs/fixed/T30-unclean-end-leaves-no-number.md).

Unconfirmed messages do not raise `deadline_missed`. Every hand-over leaves up to 250 ms of them, which is 0.4% of a minute.
The reports of `hawser sim` and the lab already gave the share with a dead end's messages, beside the share without them.
