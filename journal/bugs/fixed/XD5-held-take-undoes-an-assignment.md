# XD5. A held take or release undoes a later assignment

Status: open

Found by the outside test of desks (a model), on real processes.

**How it shows.** A plain take or a crane's release has a date, and is held up. Meanwhile a desk gets control. The older command then succeeds, and the drive ends. In reverse, an old assignment gives control after a later release and take.

**Cause.** Takes and releases have one order, at the crane and its consoles, and assignments have another.

**What was weighed.** Nothing was built. The crane could count a grant in the age that it tells. But a console asks for that only after the challenge has changed, so each assignment would have to change it, and void all offers. And the crane does not know yet whether a take keeps the driver, so `take --taken` would fail for each crane that gets a desk meanwhile. That needs a second age in the handshake.

**What would fix it.** One revision at the crane, which every command raises and names.

[Its script](../../../tests/open-bugs/drives/xd5-a-held-take-or-release-undoes-a-later-assignment.py) is expected to fail.
