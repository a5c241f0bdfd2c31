# An outside check under load

A model that wrote none of the code recorded what the applications sent and got, on real processes with assertions, on three cores of a busy machine. So it judged safety and progress, and no rate.

- **The terminal** had three cranes, four desks, two hosts that stand by for each other, and two relays on each of three lossy paths. Nodes were killed, stopped, paused, cut off one way or both, reloaded, and restarted with old and empty disks, among assignments, releases, takes and drains.
- **The port** had twelve cranes with six streams each and five hosts, under the same faults but for the disks.
- **Directed cases** had one relay, and 100 messages a second.

## The crane's record, and the first steps of the packet path

At 21a4ca80, the terminal played 395,000 sends and 125 faults in three runs, and the port 460,000 sends and 194 faults and commands.

| promise | outcome |
| --- | --- |
| Right bytes, in order, once, in one epoch; nothing silently late; each loss within an epoch has its number; no crash | held |
| Only the controller is obeyed, and a desk gets only its own crane; no ended grant returns, and no old disk gives control | held |
| A desk that nobody has changed has its crane after the faults | held, in 54 of 54 |
| The counters are the record's | held at the receivers. The senders' were judged only in the next section |
| A controller that hears nothing loses its crane | **broken**: [OG1](../bugs/fixed/OG1-a-deaf-host-with-nothing-to-send-keeps-its-crane.md), [OG3](../bugs/fixed/OG3-a-deaf-host-can-keep-its-crane.md). The earlier lead was probably OG3 |
| A take works | **broken** beside a stall: [OG2](../bugs/fixed/OG2-a-stall-makes-a-take-seem-older-than-the-cranes-start.md), [OG4](../bugs/fixed/OG4-a-take-with-no-date-just-after-a-release.md) |

`a_change_of_desks_is_no_miss…` demands no loss again, and passed 12 of 12 runs. `assignment-ends` catches five kinds of false record that it had let pass.

## Heartbeats, long turns and head tags

At 2f04b244, the terminal played 195,000 sends and 60 faults, and the port 347,000 sends with hop receipts and 201 faults and commands. 17 cases of `tests/system` were played, with rings, the tunnel and two-way UDP, and the lab with six cranes on rings and on gateways. No safety rule was broken.

Two rules of the judges were wrong, and not the program:

- One reported `link_up` for a crane that was cut off. In a second run with the same finding, both ends' logs show that the cut had ended 36 ms before the script noted that. The first run's record was not kept.
- The other wants every delivered message among the sender's `received` or `unconfirmed`, but one that is named late counts as `lost`. That explains the 3% by reading only. The outcomes added up to what was sent, and `received` was never too high.

The head tag, the spot checks and the opening in one pass were read, and no way was found to have a false packet believed. No lying relay was played.

## The direct drive

About 150 directed cases were played before it landed, and the terminal three times, with two desks on each route: 405,000 sends and 115 faults.

| invariant | played | outcome |
| --- | --- | --- |
| One driver, and no command after a confirmed end | seven ways to end a drive, each with the desk unheard or paused, the crane paused, the host off its relay or just restarted; 70 grants beside a former driver that hears no host | held |
| A failed grant never acts | host, desk or crane paused, killed or cut off at five moments of an assignment | held |
| A success is true | the same | **broken**, and fixed: a desk that missed its confirmation for 3 s dropped the grant, although the command had succeeded |
| No disk, timer or partition gives control | restarts of crane and desk, also with no host and no disk | held |
| A revoked desk does not drive | at the relays, also with no host; at the hosts alone; a new key; a removed desk | at the relays it held within 80 ms. **Broken** at the hosts alone, and fixed. A key that is replaced while its host is down, with no revocation, [still ends no drive](../bugs/limits/OG10-a-key-that-is-replaced-across-a-restart.md) |
| Nothing waits for a host | 19 kinds of death, stall, cut, drain, reload and upgrade; 40 s idle with no host | no new epoch, and no lost message. The worst gap was 58 ms on three full cores, with 10 ms between messages |
| Each number comes once, in time or as a loss | 26 kinds of switch, at the driver and a recorder | **broken**, and fixed: when a silent driver came back, the recorder was told that it had lost all that it had got meanwhile |

What a crane refuses between two epochs has no number, and is in its log. In the random run the messages with no number were exactly those.

## All of it together

At f9080356, with trunk receipts and riding repeats, the terminal played 263,000 sends and 70 faults with both routes, and the port 400,000 sends and 176 faults and commands. 24 of the directed cases were played again, and about 35 new ones: rotations of keys, reloads of crane and desk during a drive, and the status.
Bytes, order, numbers and control held, and nothing was silently late. The senders' counters were the record's.

| promise | outcome |
| --- | --- |
| The status is true | **broken**, and fixed by dbd9e551: a crane that was driven directly showed its hosts' connection as down |
| A message that is checked is never named late | **broken** for watchers whenever a direct desk came from another crane (OG6), and once through a host: [OG7](../bugs/fixed/OG7-a-desk-names-a-checked-message-as-late.md) |
| Delivery resumes within 500 ms | **broken** once: [OG8](../bugs/open/OG8-a-paused-hosts-cranes-return-slowly.md) |
| A direct drive outlasts a new connection to its host | **broken** once: [OG9](../bugs/fixed/OG9-a-desks-reload-can-end-a-direct-drive.md) |

Each of the two fixes passed its own case. The terminal then played 115,000 sends and 40 faults with that of OG6. Its judge found one desk without its crane, in three of three runs, and was wrong: a release that had answered `not_connected` reached the desk later, as the manual says.

**Not played:** any run on the final commit; any rate, and the 40 ms under 250 cranes; a thread that is busy enough for long turns, under faults; a lying relay; hosts whose wall clocks differ; a direct drive with RTP, or with video from a ring or the library; the C and Python clients.
The terminal's and the directed cases' scripts are not in the project.
