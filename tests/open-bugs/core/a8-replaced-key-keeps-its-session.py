#!/usr/bin/env python3
"""A crane lists two keys of its console, as in step 1 of a rotation. The one in use may be stolen.

The operator replaces it in one step, by a key that was never listed. No command under the old key may arrive
afterwards. In the control, the crane lists only that one key.
"""

from rig import CONTROL, HAWSER, Site, main, missed, now, sh, sleep


def play():
    site = Site()
    connection = site.connection()
    connection.path([site.relay()], dict(delay=4), dict(delay=4))
    commands, crane = connection.stream(200), connection.peers[1]
    if not CONTROL:
        crane["second_public_key"] = sh(f"'{HAWSER}' keygen second.key")
    site.start()
    site.wait_for_epochs()
    commands.send(100, 50)
    sleep(1)
    crane["public_key"] = sh(f"'{HAWSER}' keygen fresh.key")
    site.reload("b")
    sleep(1.5)
    since = now()
    sleep(4)
    site.quiet()
    sleep(0.4)
    faults, (lost, sent) = site.judge(), missed(commands, since)
    assert site.lines("b", "reloaded") and commands.age, "no reload, or no commands before it"
    print(f"{sent - lost} of {sent} commands were delivered under a key that is no longer listed", *faults)
    return faults or lost < sent


main(play)
