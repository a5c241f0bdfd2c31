# XT3. A burst of broadcasts holds up a centre's tunnel

Status: fixed

Found by `a_burst_for_a_group_is_not_kept_once_for_each_peer`, on crowded cores.

**How it showed.** 4,000 broadcasts at a centre with 248 peers kept its thread busy for 6 s in a test build. A connected crane's pings got no answer meanwhile.

**Cause.** Each broadcast was copied for every peer as it was read. So a turn made over 100,000 copies, and all later packets waited in the device behind the burst.

**Fix.** Packets for many peers have a queue of their own (`tunnel/fan_out.rs`), from which a turn makes 1,024 copies. The device is read meanwhile.

**Cost.** A packet for one peer can overtake a broadcast. A worker keeps up to 4 MiB of them, and refuses and counts the rest. Those that wait there during a reload go to the new streams, and at a stop they are dropped with no count.

**Test.** `each_peer_gets_each_packet_in_order_and_no_turn_makes_many_copies`, which came with the queue. The test that found it is unchanged, and takes 0.8 s, against 5.9.
