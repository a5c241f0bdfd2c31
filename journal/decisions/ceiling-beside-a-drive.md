# A ceiling beside a direct drive

## The problem

With a direct drive, a crane has two connections on the same radios, each with its own congestion controller. An outside trial played that with two processes. With the fibre cut and an upload of 15 Mbit/s in the host's connection, the driver's video missed 2.4 to 4.9%, with gaps of up to 159 ms. In one connection it missed 0.03 to 0.13%, since priorities then decide.

## The choice

While the crane hears its driver, the host's connection gets a third of the quickest path and 2 Mbit/s of each other. These are the trial's figures, with which video missed 0 to 0.10% in 18 runs. They were not tuned again.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| how the two share | a fixed ceiling | one pacer at the crane, with the drive first. It would give an upload all that is left, but the way down has two senders |
| how the host learns of it | a frame in each control packet of the crane | the record's Answer, which a new host would have to ask for. The host's own list of drivers is wrong while a desk is silent |
| which path is the quickest | by `min_delay`, or the first | by measurement. A session that begins in a cut would give a radio a third |
| the drive's own rate | each path's whole | the rate less the ceiling, as in the trial. That takes a third of the fibre from a driver whose crane sends its host nothing |
| when it is lifted | the controller forgets its congestion | to let it grow. The video comes back at once, and would find 2 Mbit/s |

`adversity/ceiling.rs` holds both directions to it in virtual time, through a cut and a new session.
