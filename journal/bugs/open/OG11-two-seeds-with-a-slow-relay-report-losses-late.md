# OG11. Two seeds with a slow relay report losses late, and did not before

Status: open

Found by [the outside check](../../runs/check-of-the-plc-and-the-view.md) (a model). It costs time, and is traced in part.

`hawser sim --swarm 1 --seed 920515` fails at 1a54da7a with `loss_overdue`, and passes at 73dcd05f. So does 920423, which passes again with the relay's last fix. They were the only failures of 600 seeds, and no other seed was played on 73dcd05f. So this may be chance, within [Z7](Z7-starved-ends-give-numbers-seconds-late.md).

In 920515, 181 of 1,153 messages are in time, for 386 at 73dcd05f.

Both seeds pass since [the line goes by the usual share of a core](../../decisions/the-usual-share-of-a-core.md). That was not aimed at them, so it may be chance too.

**The lower share is no chance.** On 24 seeds, that scenario has 50% in time at 73dcd05f, 16% at 691369fd, and 23% now. Three connections share two very slow relays, and each has a large upload of low priority.
A relay now [refuses a whole connection](../../decisions/a-relay-sheds-nothing.md) but for its urgent streams, so the video goes with the upload. One trace shows it refusing again and again, and 73dcd05f once. The scenario of 920423 has 80 to 81% with all three.

[Its script](../../../tests/open-bugs/misses/og11-a-slow-relay-refuses-video-with-its-upload.py) is expected to fail.
