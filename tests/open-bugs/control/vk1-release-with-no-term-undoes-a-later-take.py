#!/usr/bin/env python3
""" "A release that is held up undoes no later take" (handover.md; LD4).

North is cut off, restarts, and releases, which does not arrive. Seconds later it takes. The crane obeys, but the answer is
lost. When the link is back, the release stops the crane. In the control north does not restart. It uses control/rig.py.
"""

from rig import CONTROL, Site, main, need, sleep


def take_with_no_answer(site):
    wire = site.wires["north", 1]
    carry, take = wire.carry, site.give("north", "take", "crane-1")

    def deliver(*packet):
        if not any(at > take.given for at, _ in site.epochs[1]):
            carry(*packet)

    sleep(0.2)
    wire.carry = lambda *packet: site.loop.after(0.02, lambda: deliver(*packet))
    site.link("north", True)
    print("the take:", take.wait())
    site.link("north", False)
    wire.carry = carry
    need(not take.ok, "the take was confirmed")
    need(any(at > take.given for at, _ in site.epochs[1]), "the take has begun no session at the crane")
    need(site.named[1][-1][1] == 0, "the crane does not name north")


def play():
    site = Site(rate=25).start_all()
    site.link("north", False)
    sleep(0.5)
    if not CONTROL:
        site.kill("north")
        site.start("north")
    need(not site.run("north", "release", "crane-1").ok, "the release was confirmed")
    sleep(1.5)
    take_with_no_answer(site)
    site.link("north", True)
    sleep(3.5)
    print("the crane names", site.named[1][-1][1], "and obeys", site.obeys())
    return ["an earlier release has undone a take that the crane had obeyed"] * (site.named[1][-1][1] is None)


main(play)
