# A relay's wake-ups, and what it does while it is late

## The problem

In `250-cranes-both-ways` the relays took 1.03 of 0.3.0's time, although they send less. And `hawser bench relay --threads 1` dropped 7 to 27% of 500,000 packets a second.

All figures are from four cores of an AMD EPYC virtual machine whose other cores were full. The lab had 32 cranes, rings and the fibre cut, so each relay had one thread.
At full size a thread has twice as many cranes, so a wake-up weighs less there. **Nothing here was timed at full size.**

## What a relay does

A preloaded library logged each system call, and the kinds of records in each run. These are a second, for all 32 cranes, from one run of each build.

| | 5G: 0.3.0 | dd1ad1fe | microwave: 0.3.0 | dd1ad1fe |
| --- | --- | --- | --- | --- |
| turns | 700 | 690 | 1,420 | 1,370 |
| wake-ups for commands between turns | 0 | **880** | 0 | **830** |
| calls of `recvmmsg`; those that were empty | 1,400; 13 | 2,280; 8 | 1,600; 12 | 2,370; 17 |
| runs read | 33,900 | 34,900 | 30,400 | 31,600 |
| calls of `sendmmsg` | 810 | 1,560 | 1,510 | 2,030 |
| runs sent | 12,900 | 12,400 | 13,200 | 6,500 |
| of those, with commands | 8,200 | 6,600 | 5,600 | 3,200 |
| with filler alone | 2,400 | 3,400 | 5,600 | under 150 |
| with a hop receipt | 130 | 225 | 180 | 225 |
| the rest, mostly video to the centre | 2,100 | 2,200 | 1,850 | 3,100 |

The cut fibre's relay sends 730 control packets and 240 statuses. Heartbeats were too few to show, and empty reads are under 1%.
So what is new is the wake-ups. Each command also takes three sends on 5G: the copy with a repeat, the filler, and the last repeat by its timer.

## Where the time goes

From a regression of each call's time on its runs and bytes, over both radios' relays, at dd1ad1fe. A message took 6.6 µs in that run, which is 385 ms a second.

| | each | ms a second | what stands in the way |
| --- | --- | --- | --- |
| sending | 5.2 µs a run, and 0.16 for 1,270 bytes | 121 | A third is the delivery on loopback. Datagrams of two sizes cannot share a run, and the last repeat's age protects commands from fades |
| reading | 0.6 µs a run, and 0.23 for 1,270 bytes | 70 | A paced frame comes in runs of two or three datagrams |
| sleeping and waking | 11 to 15 µs | 44 | The deadline bounds a turn |
| our code | 0.4 µs for a run read, 0.5 for 1,270 bytes, about 3 for a run sent | 143 | It waits for memory, and no line has over 1.4% |

The kernel alone takes 0.6 of the time, and our code's floor is perhaps 50 ms a second.

## What each step gains

Each was switched every 20 ms inside one process, which summed its processor time for each state. Two equal states differed by up to 2.8% in the lab, and 0.5% in the benchmark. These builds had no link-time optimisation.

| step | 5G; microwave | `bench relay` | |
| --- | --- | --- | --- |
| **a late relay buffers nothing for recoding** | | 0.87 and 0.88 while late, at windows of 256 and 64 | kept |
| no passes for commands at all | 0.93, 0.90; 0.93, 0.91 | | commands would wait up to 1 ms longer |
| no pass in the last 0.4, 0.6 or 0.9 ms before a turn | 0.99, 0.98, 0.95; 0.98, 0.93, 0.93 | | see below |
| **no passes between turns under 1 ms apart** | 1; as with no passes | | kept |
| turns twice as long | 1.02; 0.92 | | They take time from the last repairs. Their misses were not measured |
| two tags checked at once | no gain | no gain | |
| each end's state fetched once between two sends | no gain | | |
| no fetching ahead | 1.06; 1.05 | 1.10 | so that does pay |
| batches of 256 or 96 KiB | | 1.01, 1.00 | |
| sending after 64 KiB, or 1 MiB | 1.05, 1.02; 0.99, 1.01 | 1.02 for the first | |
| filler in one piece of memory for the kernel | 1.03; 0.98 | | |

**A late relay** copied each source, began sums and parsed repairs, and then cancelled them all. At 500,000 packets a second and a window of 256, two pairs of runs recoded 33 and 39 thousand a second before, and 40 and 46 after, of 75.
They dropped 0.014% and nothing before, and nothing after. **So the bar is still missed:** the thread is full and sheds 40% of its recoding. At other minutes of the same hour the older build dropped up to 4.8%, and the new one was not run then.
Forwarding alone takes 1.3 µs a packet, and all recoding about 0.4 more at a window of 64, and 0.8 at 256.

**Passes.** The microwave's turns are 0.6 to 0.8 ms apart, so a pass saves a command about 0.3 ms there, and its delay is set by a quicker path. That relay has under half of the time, so all relays should take about 0.96.
The kept rule was not timed itself. It also applies to a lone path with under 20 ms of slack.

## What failed

- **The rule by the time left** ("Try passing no commands on in the last 0.6 ms before a relay's turn"). It also delays commands on the quickest path, by about 0.1 ms, and it failed `a_relay_keeps_its_bars`: a stall of 100 ms lost over 85 ms on three of its eight seeds.
  **That test passes by luck.** On 16 fresh seeds the limit broke on 10, with that rule and without it. The kept rule leaves those figures as they were.
  With 10 ms stolen in 30, over 1% was missed on 33 of 128 fresh seeds before both kept steps, and on 36 after; the relay refused on 11 and on 16. All this is from before the line went by a thread's share of its core.
- **Two tags at once, a tag with no copy, and fewer fetches** ("Try two tags at once, a tag with no copy, and fewer fetches at a relay"). The tags' share fell from 6.0 to 4.9% of the benchmark, and the whole did not follow.
  **The wrong guess** was that our code is bound by its instructions. The waits for memory only moved to other lines.
- **Letting a few frames gather before they are added to many sums** ("Let a few frames gather before they are added to many open sums"). The kernel of the sums fell from 13.2 to 10.4%, but the sum that leaves has to fetch the gathered sources, which rose from 2.7 to 5.3%.
  It was merged on the word of one profile, in which the relay had shed more of its recoding. Not tried: to add each frame to the few oldest sums at once.

## Not built

The first two [were tried later](a-relays-crossings.md).

- **A turn that begins with a pass,** if that comes near its time. It would save a third of the wake-ups, or about 2% at full size (estimated).
- **No poll after a steady rest,** which is 1%.
- **A hop receipt that waits for the next command,** which is 1% too.
- **Two frames in one send while a relay is late.** A send is over a third of a frame's time in the benchmark, but the frames would wait 4 ms.
