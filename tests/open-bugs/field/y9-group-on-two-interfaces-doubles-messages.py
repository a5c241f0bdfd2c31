#!/usr/bin/env python3
"""The crane's host has two interfaces on the switch of its cameras. Each datagram that a camera sends to the group
must come out once.
In the control it has one."""

from rig import (
    CONTROL,
    Host,
    Process,
    Sink,
    calling,
    centre,
    centre_file,
    crane,
    crane_file,
    listening,
    need,
    play,
    sh,
    sleep,
    verdict,
)

switch = Host("switch")
switch.sh(
    "ip link add br0 type bridge; ip address add 192.168.1.9/24 dev br0; ip link set br0 up; ip route add default dev br0"
)
for i in range(1 if CONTROL else 2):
    sh(
        f"ip link add name p{i} netns switch type veth peer name lan{i} netns crane; ip -n switch link set p{i} master br0 up"
    )
    crane.sh(
        f"ip address add 192.168.1.{i + 1}/24 dev lan{i}; sysctl -qw net.ipv4.conf.lan{i}.rp_filter=2; ip link set lan{i} up"
    )
sink = Sink(centre)
Process(centre, centre_file([listening(0)]))
near = Process(crane, crane_file([calling(0)], send=[dict(name="video", gateway="239.1.1.1:7300")]))
sleep(2)
sent = play(switch, 2, to=("239.1.1.1", 7300))
need(sink.missed(sent) < len(sent) / 2, "the group is not carried")
verdict(
    len(sink.numbers) == len(set(sink.numbers)),
    f"{len(sent)} were sent, and {len(sink.numbers)} came out; complaints: {near.complaints()}",
)
