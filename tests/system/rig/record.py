"""What a run saw. Times are seconds of the wall clock, which the kernel's timestamps use too."""

import time
from typing import Any

# A send, a frame, a JSON line, a command or a fault. Each has a `kind` and a time `t`.
Note = dict[str, Any]
Record = list[Note]

now, sleep = time.time, time.sleep


def of(record: Record, kind: str, **fields: object) -> Record:
    return [it for it in record if it["kind"] == kind and all(it.get(key) == value for key, value in fields.items())]
