#!/usr/bin/env python3
"""A host does not reach a direct driver, and boots. Afterwards the crane leaves its file and is put back, and the
host restarts. The drive must end, but goes on. --control restarts the host in place of the boot."""

import signal

from rig import A, Port, crane, desk, main, sleep, until


def without(text, name):
    """A host's file with one peer less."""
    text, _, api = text.partition("\n[api]")
    peers = (it for it in text.split("[[peer]]") if not it.startswith(f'\nname = "{name}"'))
    return "[[peer]]".join(peers) + "\n[api]" + api


def play(control):
    port = Port({A: [1, 3]}, {}, takeover=None, tunnel="", rate=20).up()

    def edit(has):
        port.edits.clear() if has else port.edits.update({A: lambda text: without(text, crane(3))})
        port.write(), port.reload(A)

    port.seat(A, 1, 3), sleep(0.5)
    port.cut(port.ways(A, desk(1))), port.stop(A), control or port.forget(A), port.start(A), sleep(1.3)
    edit(False), edit(True)
    port.stop(A, signal.SIGTERM), port.start(A), sleep(1.3)
    port.heal(port.ways(A, desk(1))), until(lambda: port.listing(A, 1)["connected"], 6, "healed"), sleep(1.5)
    print(port.changes(desk(1)))
    return (
        port.drives(1, 3)
        and "the crane has left the file of the desk's host, which has kept its hawser-cranes-* since, and the desk drives"
    )


main(play, 70)
