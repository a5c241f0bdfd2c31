#!/usr/bin/env python3
"""A crane writes a last frame and is stopped with SIGTERM. The recorder must get each message that the crane was told
is confirmed, or its number. The control stops the crane 0.4 s later."""

from rig import Terminal, crane, desk, main, need, now, sleep, wait


def play(control):
    t, breaches = Terminal(cranes=1, desks=1).start(), []
    for _ in range(5):
        need(wait(lambda: t.assign("north-1", desk(2), crane(1), "watch")["status"] == 200), "no assignment")
        sleep(0.3)
        began = now()
        for count in [1] * 30 + [10]:
            sleep(0.01)
            for _ in range(count):
                t.write(crane(1), "video", 1200)
        sleep(0.4 * control)
        t.signal(crane(1), "TERM")
        sleep(1.5)
        end = need([it for it in t.log(crane(1), "epoch_ended", since=began) if it["stream"] == "video"], "no end")[0]
        got = len(t.got(desk(2), "video", began))
        lost = sum(it.value for it in t.got(desk(2), "video", began, "lost"))
        words = (
            f"the crane logs {end['confirmed']} confirmed, clean={end['clean']}; the desk has {got}, and {lost} lost"
        )
        print(words)
        breaches += [words] * (got + lost < end["confirmed"])
        t.run(crane(1))
        sleep(0.5)
        need(wait(t.is_whole), "the crane has not come back")
    return breaches


main(play)
