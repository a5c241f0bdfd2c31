"""rig.py with the monitor's pages, and the gaps in the applications' own records."""

import collections
import datetime
import json
import re
import select
import signal
import socket
import struct
import urllib.request

from rig import FIELD, MESSAGE, OFFICE, ZERO, A, B, Frame, Port, address, crane, now, sh, sleep, sock

TOP = 'metrics="0.0.0.0:9740"\ntargets={cranes="10.3.0.{n}",desks="10.4.0.{n}",north-1="10.5.0.1",north-2="10.5.0.2"}\n'


class Watched(Port):
    def __init__(self, *a, top="", **k):
        self.away = set()  # machines whose application has closed its port
        edits = {n: (lambda t, n=n: t.replace("0.0.0.0:9740", address(n) + ":9740")) for n in (A, B, FIELD, OFFICE)}
        k.setdefault("tunnel", "")
        k.setdefault("rate", 50)
        super().__init__(
            *a, top=(TOP if len(a) > 1 else TOP.replace(',north-2="10.5.0.2"', "")) + top, edits=edits, **k
        )
        for it in self.ends:
            sh(f"ip -n {it} route add 10.9.0.1 dev eth0")

    def read_frames(self):
        socks = {}
        while True:
            for n in self.ends:
                if n in self.away and n in socks:
                    socks.pop(n).close()
                if n not in self.away and n not in socks:
                    it = socks[n] = sock(n)
                    it.setsockopt(socket.SOL_SOCKET, 35, 1)
                    it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
                    it.bind(("127.0.0.1", 7302 if n.startswith("crane") else 7400))
            ready = select.select(list(socks.values()), [], [], 0.02)[0]
            for n, it in socks.items():
                if it in ready:
                    data, notes, _, _ = it.recvmsg(2000, 64)
                    s, ns = struct.unpack("qq", notes[0][2])
                    _, kind, _, _, e, num, v = struct.unpack("!BBHIQQQ", data[:32])
                    w, pl, wr = struct.unpack("!IId", data[32:48]) if kind == MESSAGE else (None,) * 3
                    self.got[n].append(
                        Frame(s + ns / 1e9 - ZERO, kind, e, num, v, w if w is None else self.ends[w], pl, wr)
                    )

    def page(self, n, path="metrics"):
        try:
            return urllib.request.urlopen(f"http://{address(n)}:9740/{path}", timeout=2).read().decode()
        except OSError:
            return ""

    def seconds(self, n, c=1):
        return collections.Counter(
            {
                q: float(v)
                for q, v in re.findall(
                    rf'hawser_crane_seconds_total{{peer="{crane(c)}".*quality="(\w+)"}} (\S+)', self.page(n)
                )
            }
        )

    def rated(self, n, before, c=1):
        return {q: round(v - before[q], 1) for q, v in self.seconds(n, c).items() if abs(v - before[q]) > 0.05}

    def troubles(self, n):
        return [
            f"{p}/{s}:{t}"
            for p, s, t in re.findall(
                r'hawser_stream_trouble{peer="(.*?)",stream="(.*?)",trouble="(\w+)"} 1', self.page(n)
            )
            if t not in ("exposed", "degraded")
        ]

    def gaps(self, n, since, least=0.3):
        t = [since] + [it.at for it in self.got[n] if it.kind == MESSAGE and it.at > since] + [now()]
        return [(round(a - since, 1), round(b - a, 2)) for a, b in zip(t, t[1:]) if b - a > least]

    def incidents(self, n, since, least=300):
        out = [
            (
                it["peer"],
                round(datetime.datetime.fromisoformat(it["began"]).timestamp() - ZERO - since, 1),
                it["gap_ms"],
                it["lasted_ms"],
                it["cause"],
            )
            for it in self.log(n, "incident")
        ]
        return [it for it in out if it[1] + it[3] / 1000 > 0 and it[2] >= least]

    def view(self, c=1):
        r = self.hawser("status", "--fleet", "fleet", "--json")
        for line in r.stdout.splitlines():
            it = json.loads(line)
            if it["crane"] == crane(c):
                return (
                    it["state"],
                    it["picture"],
                    it["control"],
                    round(it["miss_ratio"] or 0, 3),
                    [x["cause"] for x in it["causes"] if x["cause"] != "exposed"],
                )

    def pause(self, n, s):
        self.processes[n].send_signal(signal.SIGSTOP)
        sleep(s)
        self.processes[n].send_signal(signal.SIGCONT)

    def outage(self, ways, s):
        self.cut(ways)
        sleep(s)
        self.heal(ways)
