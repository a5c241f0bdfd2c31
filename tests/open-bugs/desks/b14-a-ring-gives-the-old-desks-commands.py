#!/usr/bin/env python3
"""A crane's program reads two command streams from rings, every 40 ms, while control goes from desk to desk. A read
that begins after an assignment is confirmed must bring nothing of the old desk. In the control the crane also changes
its host each time. It needs $PROJECT."""

import itertools
import threading

from rig import Terminal, crane, desk, library, main, need, now, sleep, stream


def play(control):
    package, t, names, read = library(), Terminal(cranes=1), ["commands", "slew"], []
    t.inventory["clock_error"] = "100us"
    t.inventory["stream"].append(stream("slew", "centre", 4, priority="high"))
    for it in t.inventory["stream"][1:]:
        it.update(crane_gateway=None, crane_ring=True, framed=None)
    t.listen = lambda node: None
    t.start()
    endpoint = package.Endpoint.attach(str(t.files[crane(1)].with_suffix(".sock")))
    receivers = [endpoint.peer("centre").receiver(it) for it in names]

    def take(receiver):
        began = now()
        try:
            event = receiver.recv(0)
        except TimeoutError:
            return False
        if isinstance(event, package.Message):
            read.append((began, event.data.split()[0].decode()))
        return event is not None

    def cycle():
        while True:
            sleep(0.04)
            for it in receivers:
                while take(it):
                    pass

    threading.Thread(target=cycle, daemon=True).start()
    for number, name in itertools.product((1, 2), names):
        t.flow(desk(number), name)
    after = mixed = 0
    for turn in range(21):
        new, host = desk(1 + turn % 2), ["north-1", "south-1"][turn % 2 * control]
        t.must(t.ask(host, "POST", f"/v1/cranes/{crane(1)}/take"))
        began = now()
        t.must(t.assign(host, new, crane(1)))
        confirmed = now()
        sleep(0.5 + turn * 0.003)
        order = [writer == new for at, writer in read if at > began]
        need(True in order, "the crane gets no commands")
        after += any(at > confirmed and writer != new for at, writer in read)
        mixed += False in order[order.index(True) :]
    words = f"of 20 changes, the old desk's commands came after the confirmation in {after}, and after the new desk's in {mixed}"
    print(words)
    return [words] * bool(after or mixed)


main(play)
