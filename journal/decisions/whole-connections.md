# Overload: whole connections go aside, and handshakes wait

This adds to [the line](measured-room.md), and replaces none of it.

**The problem.** The line gave up only streams, and only fast ones. But a connection with 20 messages a second each way costs about 8 ms a second, nearly all for its ticks. So hundreds of those stopped a thread for good ([XS3](../bugs/open/XS3-slow-streams-stop-a-host.md)),
and so did a thousand handshakes ([XS7](../bugs/open/XS7-returning-cranes-stop-running-ones.md)).

**Method.** Debug builds on six cores of a busy machine, whose speed changed twofold between runs. A real-time program took 45 to 60% of the host's core, so that 150 to 200 cranes on three paths overload it. Each figure is one run.

## A connection that is aside

| option | outcome |
| --- | --- |
| pause slow streams too | Not built. [A paused crane](measured-room.md#a-paused-crane-costs-026-to-045-of-a-running-one) keeps its ticks, which are the cost |
| fall silent, and drop the crane's packets | Not built. A crane that hears nothing sends several times as much, and is not told why |
| refuse the excess in `check` | Not built. The file does not say how many cranes send at once |
| **a flag that makes both ends paced, as if unused** | Chosen. Pauses, paced calls and Yield were all there |

Marks at 500 ms cannot report a loss within 100 ms, and at 140 ms a connection would still cost a third. So both ends say `link_down`.

| cranes that are whole both ways, in each second | |
| --- | --- |
| before: 150 send, and about 40 fit | 0, 0, 0, 0, 0, 0, 0 |
| the first form: 150 send, and about 50 fit | 0, 0, 0, 0, 37, 16, 43, 43 |
| with the backlog skipped, and slow gateways read | 0, 28, 24, 27, 30, 44, 71, 71 |
| as it is: 200 send, and about 50 fit | 0, 0, 25, 37, 37, 46; and 0, 29, 59, 55, 61, 80 |
| with a standby: 150 send | the standby has 109 after 2 s |
| 200 send, and their idle keep-alives take three quarters of the thread | none in 7 s. A standby has 181 after 2 s |

Back at 0.8 of the capacity, all were whole within 250 ms in the fourth row's runs. Before, that took 1.75 s.
In virtual time 120 send where 40 fit. None was whole before. Now it is 0, 0, 31, 33, 33. If the load then falls to 32 cranes that were all aside, the last is back after 1 to 2 s, where the aim is 0.5 s.

## What each part gains, and what failed

- **The backlog's control packets are skipped.** After the first step the wait still rose from 0.24 to 1.5 s, since peers that get no answer repeat their marks on every path. With the skip it ended at 0.17 s.
- **A paused slow gateway is read.** To count its drops in each tick cost more than its 20 messages.
- **A step needs messages that are being lost.** When any verdict of the line counted, a harmless queue of 10 ms took 62 cranes down to 22.
- **Beside paused video it waits for longer.** A sender on a quarter of its core put 32 of 48 cranes aside at the start of an overload, although it then carries 99.8% of their commands. A wait of four times the slack still did so on one seed of eight.
- **A wait that doubles after a step is the next verdict.** The line judges only later input, and after a first step of 0.88 that took 1 s to come.
- **Room counts half.** A step from 75 to 116 cranes overloaded the thread again. But any room takes one back: rounded down, 31 of 32 stayed so for good.
- **Missing peers go aside too.** A late thread misses live ones, and ten of those stayed awake.
- *Failed:* to skip all late control packets of connections that are aside. Four runs by turns showed no difference, and those connections began new handshakes.

## Handshakes

XS7's script missed 73% in the first 2 s before. With the queue it missed under 1% there in three runs, and 4% in a fourth. One of the three lost 2 s later on, with its core slowed by 62%, and that was not traced.

| what is held back in a rush | outcome, in virtual time |
| --- | --- |
| all input of a missing peer | With 100 dead cranes that still get commands, a live one lost 366 messages where it had lost none |
| only handshakes and control packets | The relays' answers to 496 returning cranes cost the running ones messages |
| those answers too, unless it has messages now | After a stall of 1 s no connection has. 38 of 130 were then paused |
| **the same, unless it had messages when its peer was last heard** | Chosen |

## One busy peer

[YC4](../bugs/open/YC4-one-busy-peer-is-not-paused.md) was thought to come from junk in the measurement. With only that mended, the first pause came after 0.7 s, 2.5 s, 3 s and never. A trace had no flooded window at all.
To count a window with late input as one that has not caught up gained nothing in eight spells: 0.5 to 2.6 s with it, and 0.7 to 1.4 s without.

## What was not done

No old rule could be deleted, so there are more than before. The tiers and trials of `order.rs` guard against false priorities and runaway cranes, which this does not touch. The relay, and commands at a receiver whose fibre is cut, are unchanged.
