# Files as people save and type them

## The problem

Files were tried as people write them. A key with a byte order mark was "not a private key", UTF-16 drew advice about permissions,
`"45Mbps"` was refused, and `[peer]` gave "invalid type: map, expected a sequence". Two slips were worse, since they were silently read as
something else: the C library took `010.101.000.010` for 8.101.0.8, and cranes `"1,001-1,003"` became cranes 1 and 3.

## Decisions

- **One crate, `hawser-input`, reads every file.** The simulator does not link the library, so it could not be a module there.
- **`encoding_rs` decodes, and nothing is guessed.** A byte order mark names the encoding. Windows-1252 is refused with its line, since
  the same bytes are other letters in other code pages.
- **Values are converted as their key asks.** The `toml` crate still parses, and a thin `Deserializer` gives its values to serde. Rewriting
  the text of that crate's errors would have been shorter, but could not take `north-1 = 17` or `mtu = "1400"`. Keys that serde flattens, which
  are those of a scenario's traffic and faults, get the plain messages but not these conversions.
- **A fraction is never a whole number,** since `1.400` is 1400 in much of Europe.
- **Leading zeros are refused, and not read as decimal.** `ping` on the same host reads them as octal, so the two would disagree.
  A host whose last label is a number never reaches the resolver.
- **A comma in a list of numbers is refused only if both readings are valid.** So `"1-250,300"` still works, and `"1,250"` does not.

## A fleet's ports

With neighbouring ports, ffmpeg at crane 16's port showed 71 to 76 frames of crane 17, since it also reads the next port, for RTCP. With
`port_step = 2` it shows none. A default of 2 would have moved the ports of every existing fleet, and an application's commands for
crane 2 would have reached crane 1. So a new unframed stream must choose, and an older one keeps its ports.

The files of the last run say which streams are older. If only the key was kept, all count as older, so that a backup of the key and the
inventory still gives the same files. Spaced ports may not overlap anywhere in the fleet, even on two hosts' loopback, because a crane can
move to any host.

Comparing with the last run alone left two silent moves: a removed stream's ports could go to other cranes two runs later, and a base with a step of 1 could
move while the centres' files were missing. Now the output keeps every port that was given up until it is used again, and a run that cannot compare always says so.

## The units

- They start before the network is online. So a gateway, `metrics` and a relay bind with `IP_FREEBIND`, as paths did, and warn of a missing address.
- A wrong file ends with status 2 and is not restarted. Other failures pause for 2 s in the program, since `RestartSteps` needs systemd 254,
  and a longer `RestartSec` would also delay the restart after a crash.
- `Nice=-10` counts only within a scheduling group, so the weight is on `hawser.slice`. **Its effect has not been measured:** the machine had no
  `cpu` controller in cgroup 2. There, beside 12 busy services on one core, the median delay was 7.7 ms as packaged, and 2.2 ms with a
  like weight on the autogroup.
