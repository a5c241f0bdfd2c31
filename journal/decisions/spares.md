# Spares that are managed

## The problem

In 0.2.0 chance split the cranes of two dead machines 29 to 3 between two spares, and no spare had a limit. Adding or removing one ended every covered crane's epochs twice. A centre that ran for 30 ms in each 330
delivered no video for 10 s, and its spare took nothing. Emptying a machine needed a `take` on another.

## The decisions

**The controller says when it should lose a crane.** One frame, Yield, serves both a drain and a controller that limps, and the standby that asks every 250 ms anyway gets the crane by the rule of a takeover.

| option | why not |
| --- | --- |
| the crane adds up short silences | its own radio looks the same. Only the standby's calls tell them apart, and four a second are too few for 2 s |
| `drain` tells the spares to take | it would need their addresses and a right to command them, and would have to know their room |

The controller counts ticks that came over a deadline late, and time with paused streams. One stall adds at most 300 ms, or a console that wakes from a long pause would lose its crane just as it has recovered.
A crane takes no second such word for 30 s, since a load that is too much for one machine may be too much for the spare.

**The crane keeps the order, and the console the capacity.** All of a dead machine's cranes make their offers at once, so a count in the standby's request would overshoot. The console takes a seat when it accepts an offer, from a counter that its threads share.
With none left it says *full*, and the crane goes on to the next. An earlier spare that is heard but cannot answer delays the next by a second.

**A spare that restarts counts its cranes first.** It had taken every first offer for a resumption, and so ended with twice its capacity. Now each crane that has not answered yet reserves room, for up to 3 s.
If there is then none for a first offer, the spare asks again as *full*, which only its own cranes accept. To say *full* for the first second was simpler, but would upset the order of spares that start together.

**A list changes in the running connection,** if each console that stays keeps its number, key and name. Other edits still start the connection again. To list every crane's consoles from the start would have been simpler, but such a crane needs a take after each boot.

## What was measured

On real processes, with 32 busy cranes, one run each on a busy machine.

| | 0.2.0 | now |
| --- | --- | --- |
| a spare is added, or removed | two new epochs for each crane, and up to 0.28 s | no new epoch, and no miss |
| a machine is drained, restarted and given its cranes back | a `take` on each spare | 0.6 s for the drain; each crane is out twice for at most 30 ms |
| 1,500 mostly idle cranes lose their centre, with a `keep_alive` of 5 s | the busy ones lack video for 3.9 s | 0.9 s. The idle ones move within 6.0 s, since each notices only at its next keep-alive |
| the same with a `keep_alive` of 1 s | | all have moved 2.1 s after the death, and so 1.3 s after the first did |
| all relays restart, return one by one, or three quarters die | no crane of 60 goes to its spare | the same |
| a centre runs for 30 ms in each 330 | no video for 10 s | all move, and lack video for 1.1 s in the median and 1.3 s at worst |

In the simulator a drain costs each stream under 50 ms, and a controller that stalls for 400 ms every 2.4 s, or 70 ms every 470, keeps its crane.

A wrong guess: that naming the controller within an epoch is harmless. A gateway took it for a change of control, and refused a waiting message with no number.

## A spare that is no better

At first the crane did not ask whether the spare was any better. On cores so full that all processes stalled for up to 111 ms, every busy crane of 20 went to a spare that was as starved as its controller.
Now an endpoint with a tick that was over 40 ms late stands by as *stalling* for 3 s. It still follows a controller that is silent or drains, which is why it cannot just say *full*.
It costs a limping controller's cranes up to 3 s more after one stall of their only spare. Stalls of under 40 ms are not seen.
The test is `a_spare_that_limps_too_follows_only_a_controller_that_has_died`.
