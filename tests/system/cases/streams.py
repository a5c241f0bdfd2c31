"""The rules that hold for every stream, in every case. Each finding is a rule's name, a time and words."""

from collections.abc import Callable

from rig.record import Record, of
from rig.verdict import Finding


class Epoch:
    """What one gateway was told of one epoch."""

    def __init__(self) -> None:
        self.numbers: set[int] = set()
        self.end: int | None = None
        # The writer, and its send that has the number 0.
        self.origin: tuple[str, int] | None = None


def judge(
    record: Record, deadline: Callable[[str], float], is_ordered: Callable[[str], bool] = lambda writer: True
) -> tuple[list[Finding], dict[str, Epoch]]:
    """Returns the findings, and the epochs by their value. `deadline` gives a writer's deadline in seconds."""
    wrong = [("no-crash", it["t"], f"{it['node']}: {it['code']}") for it in of(record, "crash")]
    sent = {(it["writer"], it["index"]): it["t"] for it in of(record, "send")}
    named_late = {(it["epoch"], it["number"] + step) for it in of(record, "late") for step in range(it["value"])}
    epochs: dict[str, Epoch] = {}
    newest: dict[tuple[str, str], int] = {}
    current, delivered = {}, set()

    def fail(rule: str, words: str) -> None:
        wrong.append((rule, it["t"], f"gateway {it['gateway']}, epoch {it['epoch']}: {words}"))

    for it in record:
        kind = it["kind"]
        if kind == "epoch":
            if it["epoch"] in epochs:
                fail("epochs-apart", "it began twice")
            current[it["gateway"]], epochs[it["epoch"]] = it["epoch"], Epoch()
        if kind not in ("message", "lost", "ended"):
            continue
        epoch = epochs.setdefault(it["epoch"], Epoch())
        if current.get(it["gateway"]) != it["epoch"] or epoch.end is not None:
            fail("epochs-apart", f"a frame `{kind}` came outside its epoch")
        if kind == "ended":
            epoch.end = it["number"]
            if epoch.numbers != set(range(epoch.end)):
                fail("each-number-once", f"it ended at {epoch.end}, and {len(epoch.numbers)} numbers had come")
            continue
        numbers = range(it["number"], it["number"] + (it["value"] if kind == "lost" else 1))
        if not epoch.numbers.isdisjoint(numbers):
            fail("each-number-once", f"{numbers} came again")
        due = len(epoch.numbers)
        epoch.numbers.update(numbers)
        if kind == "lost":
            continue
        writer, index = it["writer"], it["index"]
        if writer is None:
            fail("bytes", "nobody sent these bytes")
            continue
        if (writer, index) in delivered:
            fail("each-number-once", f"send {index} of {writer} came twice")
        delivered.add((writer, index))
        if is_ordered(writer) and (it["number"] != due or index < newest.get((it["gateway"], writer), 0)):
            fail("order", f"number {it['number']} is send {index} of {writer}, and number {due} was due")
        newest[it["gateway"], writer] = index
        origin = (writer, index - it["number"])
        if epoch.origin not in (None, origin):
            fail("number-is-place", f"its writer and first send were {epoch.origin}, and are now {origin}")
        epoch.origin = origin
        age = it["t"] - sent.get((writer, index), it["t"])
        if age > deadline(writer) and (it["epoch"], it["number"]) not in named_late:
            fail("never-silently-late", f"number {it['number']} of {writer} was {age * 1e3:.1f} ms old")
    return wrong, epochs


def recovers(record: Record, writers: list[str]) -> list[Finding]:
    """After the note `calm`, each writer's messages flow."""
    calm = of(record, "calm")[0]["t"]
    heard = {it["writer"] for it in of(record, "message") if it["t"] > calm}
    return [("recovers", calm, f"with no fault, nothing of {it} was delivered") for it in writers if it not in heard]


def totals(record: Record) -> str:
    return f"{len(of(record, 'message'))} delivered, {sum(it['value'] for it in of(record, 'lost'))} reported lost"
