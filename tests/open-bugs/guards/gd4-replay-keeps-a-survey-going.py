#!/usr/bin/env python3
"""A prober dies. Somebody with no secret repeats its last datagrams from its address, once a second.

The listener must serve the next survey all the same. In the control, nothing is repeated.
"""

import select
import subprocess
import threading

from rig import CONTROL, HAWSER, drain, local, main, now, sh, sleep, udp

LISTENER = ("127.0.0.1", 7400)


def probe(folder, port):
    command = [HAWSER, "survey", "probe", folder, "--for", "12s", "--up-to", "2Mbit/s", "--path", f"a={local(port)}"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def play():
    sh(f"'{HAWSER}' keygen --pool survey.secret")
    subprocess.Popen([HAWSER, "survey", "listen", local(7400)], stdout=subprocess.DEVNULL)
    sleep(0.5)
    near, far, recorded, answers = udp(7401), udp(), {}, 0
    first, until = probe("first", 7401), now() + 2
    while now() < until:
        for sock in select.select([near, far], [], [], 0.1)[0]:
            datagram, source = sock.recvfrom(2000)
            if sock is near:
                prober = source
                far.sendto(datagram, LISTENER)
                if len(datagram) < 200:
                    recorded[len(datagram)] = datagram
            else:
                answers += 1
                near.sendto(datagram, prober)
    first.kill()
    assert answers > 100, "the first survey did not begin"
    counts = [0, 0]

    def repeat():
        for second in range(60):
            sent = sum(far.sendto(it, LISTENER) for it in recorded.values() if not CONTROL)
            sleep(1)
            counts[:] = sent, sum(map(len, drain(far)))

    threading.Thread(target=repeat, daemon=True).start()
    sleep(10)
    second = probe("second", 7400)
    text = second.communicate(timeout=45)[0]
    sleep(1)
    print(f"the next survey: exit {second.returncode}", text.strip()[-200:] * bool(second.returncode))
    print("in the last second, {} replayed bytes drew {} bytes".format(*counts))
    return second.returncode


main(play)
