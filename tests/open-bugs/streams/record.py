"""Reads what the applications of apps.c have recorded, and the logs beside it."""

import array
import bisect
import collections
import json
import pickle
import struct

MESSAGE, LOST, LATE, NEW, AFTER_END = 1, 2, 3, 4, 11


def series(text):
    return {
        line.rpartition(" ")[0]: float(line.rpartition(" ")[2]) for line in text.splitlines() if line and line[0] != "#"
    }


class Epoch:
    """One epoch, as its receiver's application saw it."""

    def __init__(self, name, sink, began):
        self.name, self.sink, self.began = name, sink, began
        self.got, self.lost, self.late, self.after_end = {}, set(), set(), set()
        self.next, self.flow, self.offset = 0, None, None

    def lost_count(self):
        return len(self.lost)


class Record:
    def __init__(self, folder):
        self.__dict__.update(pickle.load(open(f"{folder}/facts", "rb")))
        self.before = [array.array("q") for _ in self.flows]
        self.after = [array.array("q") for _ in self.flows]
        for flow, _, before, after in struct.iter_unpack("IIqq", open(f"{folder}/sent", "rb").read()):
            if before:
                self.before[flow].append(before)
                self.after[flow].append(after)
        self.arrived = [array.array("q", bytes(8 * len(sent))) for sent in self.before]
        self.epochs, self.sent_epochs, self.lives_of = {}, {}, collections.defaultdict(list)
        for scrape in self.scrapes:
            scrape["series"] = series(scrape["text"])
        for life in self.lives:
            self.read_log(life, f"{folder}/{life['log']}")
        for frame in struct.iter_unpack("IIIIQQQq", open(f"{folder}/got", "rb").read()):
            self.read_frame(*frame)

    def read_log(self, life, path):
        life["lines"] = [json.loads(line) for line in open(path) if line.endswith("\n")]
        life["by"] = collections.defaultdict(list)
        self.lives_of[life["name"]].append(life)
        for line in life["lines"]:
            if "peer" not in line:
                continue
            key = line.get("stream"), int((life["name"] if line["peer"] == "centre" else line["peer"])[-4:])
            life["by"][key].append(line)
            if line["event"] in ("new_epoch", "epoch_ended") and (*key, life["name"]) in self.flows:
                new = dict(flow=self.flows.index((*key, life["name"])), began=line["time_ns"])
                sent = self.sent_epochs.setdefault(int(line["epoch"], 16), new)
                sent["end"] = line if line["event"] == "epoch_ended" else None

    def read_frame(self, sink, kind, flow, place, name, number, value, at):
        if kind not in (MESSAGE, LOST, LATE, NEW, AFTER_END):
            return
        if name not in self.epochs:
            self.epochs[name] = Epoch(name, sink, at)
        epoch = self.epochs[name]
        if kind == MESSAGE:
            self.arrived[flow][place] = epoch.got[number] = at
            epoch.flow, epoch.offset = flow, place - number
        elif kind != NEW:
            {LOST: epoch.lost, LATE: epoch.late, AFTER_END: epoch.after_end}[kind].update(range(number, number + value))
        if kind in (MESSAGE, LOST):
            epoch.next = max(epoch.next, number + (1 if kind == MESSAGE else value))

    def window(self, flow, begin, end):
        """Of what was sent in that time: how many, and the times at which the missed ones were sent."""
        first, last = bisect.bisect(self.after[flow], begin), bisect.bisect(self.after[flow], end)
        return last - first, [self.after[flow][place] for place in range(first, last) if not self.arrived[flow][place]]

    def lines(self, begin, end, *events):
        return [
            dict(line, host=life["name"])
            for life in self.lives
            for line in life["lines"]
            if line["event"] in events and begin <= line["time_ns"] <= end
        ]
