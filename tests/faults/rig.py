"""Real processes, proxies for their paths, applications, and a record of all that these see.

Nothing here links Hawser or reads its counters. Times are the host's wall clock, which the kernel's timestamps use too.
"""
import hashlib, heapq, itertools, json, os, random, select, signal, socket, struct, subprocess, sys, tempfile, threading, time

HAWSER = os.path.abspath(os.environ.get("HAWSER", "target/release/hawser"))
RECORDS = os.path.abspath(os.environ.get("RECORDS", tempfile.gettempdir()))
HERE = os.path.dirname(os.path.abspath(__file__))
SO_RCVBUFFORCE, SO_TIMESTAMPNS = 33, 35
FRAMES = {1: "message", 2: "lost", 3: "late", 4: "epoch", 5: "ended", 9: "controller"}
now, sleep = time.time, time.sleep
sys.setswitchinterval(0.001)


def sh(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout.strip()


def shim(name):
    """Builds NAME.c, and returns what LD_PRELOAD needs."""
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", f"{name}.so", f"{HERE}/{name}.c", "-ldl"], check=True)
    return os.path.abspath(f"{name}.so")


def keygen(name):
    return subprocess.run([HAWSER, "keygen", f"{name}.key"], check=True, capture_output=True, text=True).stdout.strip()


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(it)}" for key, it in value.items() if it is not None) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(toml, value)) + "]"
    return json.dumps(value)


def write_file(node, peers):
    with open(f"{node}.next", "w") as out:
        out.write(f"key = {{ file = '{node}.key' }}\nthreads = 1\nshared_interface = true\npeer = {toml(peers)}\n")
    os.replace(f"{node}.next", f"{node}.toml")


def local(port):
    return f"127.0.0.1:{port}"


def of(record, kind, **fields):
    return [it for it in record if it["kind"] == kind and all(it.get(key) == value for key, value in fields.items())]


def save(record, name):
    descriptor, file = tempfile.mkstemp(".jsonl", f"hawser-{name}-", RECORDS)
    with open(descriptor, "w") as out:
        for it in record:
            out.write(json.dumps({key: round(value - record[0]["t"], 6) if key in ("t", "began") else value for key, value in it.items()}) + "\n")
    return file


def udp(port=0):
    it = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    it.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
    it.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    it.bind(("127.0.0.1", port))
    it.setblocking(False)
    return it


def seal(writer, index, size):
    """A message that names the send that it is, and whose every byte can be checked."""
    head = struct.pack(">24sQH", writer.encode(), index, size)
    return head + hashlib.shake_128(head).digest(size - len(head))


def unseal(data):
    writer, index, size = struct.unpack(">24sQH", data[:34].ljust(34))
    if size != len(data) or hashlib.shake_128(data[:34]).digest(max(0, size - 34)) != data[34:]:
        return dict(writer=None, index=None)
    return dict(writer=writer.rstrip(b"\0").decode(), index=index)


class Loop:
    """One thread for all the proxies and applications."""

    def __init__(self):
        self.poll, self.readers, self.timers, self.order = select.epoll(), {}, [], itertools.count()
        self.lock, self.lag = threading.Lock(), 0
        threading.Thread(target=self.run, daemon=True).start()

    def read(self, it, handle):
        self.readers[it.fileno()] = (it, handle)
        self.poll.register(it, select.EPOLLIN)
        return it

    def at(self, when, call):
        with self.lock:
            heapq.heappush(self.timers, (when, next(self.order), call))

    def every(self, seconds, call):
        self.at(now() + seconds, lambda: (self.every(seconds, call), call()))

    def run(self):
        while True:
            for descriptor, _ in self.poll.poll(0.001):
                it, handle = self.readers[descriptor]
                for _ in range(200):
                    try:
                        data, [(_, _, stamp)], _, source = it.recvmsg(4000, 64)
                    except BlockingIOError:
                        break
                    seconds, nanos = struct.unpack("qq", stamp)
                    handle(data, source, seconds + nanos / 1e9)
            until = now()
            while self.timers and self.timers[0][0] <= until:
                with self.lock:
                    when, _, call = heapq.heappop(self.timers)
                self.lag = max(self.lag, until - when)
                call()


class Wire:
    """A path that is never faster than `delay`. Each way it loses the share `loss`, in bursts with a mean of 10 datagrams."""

    def __init__(self, loop, port, to, delay, loss, seed):
        self.loop, self.to, self.delay, self.loss, self.dice = loop, ("127.0.0.1", to), delay, loss, random.Random(f"{seed} {port}")
        self.is_cut, self.queue, self.backs, self.in_burst = False, 0, {}, dict(up=False, down=False)
        self.front = loop.read(udp(port), self.upwards)

    def upwards(self, data, client, at):
        if client not in self.backs:
            self.backs[client] = self.loop.read(udp(), lambda reply, _, at: self.carry("down", at, self.front, reply, client))
        self.carry("up", at, self.backs[client], data, self.to)

    def carry(self, way, at, out, data, to):
        self.in_burst[way] = self.dice.random() < (0.9 if self.in_burst[way] else 0.1 * self.loss / (1 - self.loss))
        if not self.in_burst[way]:
            self.loop.at(at + self.delay + self.queue, lambda: self.is_cut or out.sendto(data, to))


class Writer:
    """An application that sends into a gateway. A datagram for a closed port is recorded as `bounced`."""

    def __init__(self, rig, name, port, per_second, size):
        self.rig, self.name, self.size, self.count, self.is_on, self.out = rig, name, size, itertools.count(), True, udp()
        self.out.connect(("127.0.0.1", port))
        rig.loop.every(1 / per_second, self.send)

    def send(self):
        if self.is_on:
            index = next(self.count)
            try:
                self.out.send(seal(self.name, index, self.size))
                bounced = bool(self.out.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))
            except ConnectionRefusedError:
                bounced = True
            # The time is taken after the call, so an age is never too high.
            self.rig.note("send", writer=self.name, index=index, bounced=bounced)


class Rig:
    """Processes that are run from files in the current directory, and the record."""

    def __init__(self):
        self.record, self.processes, self.prefixes, self.loop = [], {}, {}, Loop()
        self.note("begin")

    def note(self, kind, **fields):
        self.record.append({"t": now(), "kind": kind, **fields})

    def wait(self, kind, since, limit, **fields):
        until, seen = now() + limit, 0
        while now() < until:
            fresh = self.record[seen:]
            seen += len(fresh)
            if any(it["t"] >= since for it in of(fresh, kind, **fields)):
                return True
            sleep(0.01)
        return False

    def listen(self, port):
        """An application that reads frames."""
        def frame(data, _, at):
            _, kind, _, id, epoch, number, value = struct.unpack(">BBHIQQQ", data[:32])
            if kind in FRAMES:
                message = unseal(data[32:]) if kind == 1 else {}
                self.note(FRAMES[kind], t=at, gateway=f"{port}/{id}", epoch=f"{epoch:016x}", number=number, value=value, **message)
        self.loop.read(udp(port), frame)

    def start(self, node, service="endpoint"):
        self.note("start", node=node)
        child = self.processes[node] = subprocess.Popen(
            [*self.prefixes.get(node, []), HAWSER, service, f"{node}.toml"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

        def follow():
            for text in child.stdout:
                line = json.loads(text) if text.startswith("{") else dict(event="stderr", message=text.strip())
                self.note("line", **{**line, "node": node, "pid": child.pid})
            if self.processes.get(node) is child or child.wait() not in (0, -signal.SIGKILL):
                self.note("crash", node=node, code=child.wait())
        threading.Thread(target=follow, daemon=True).start()

    def stop(self, node, how):
        child = self.processes.pop(node)
        self.note("stop", node=node, how=how.name, pid=child.pid)
        child.send_signal(how)
        child.send_signal(signal.SIGCONT)
        try:
            child.wait(10)
        except subprocess.TimeoutExpired:
            self.note("crash", node=node, code="no exit in 10 s")
            child.kill()
            child.wait()
        self.note("exit", node=node)

    def pause(self, node):
        """Returns when every thread has stopped."""
        self.note("pause", node=node)
        self.processes[node].send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.processes[node].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self, node):
        self.processes[node].send_signal(signal.SIGCONT)
        self.note("resume", node=node)

    def finish(self):
        self.note("lag", seconds=self.loop.lag)
        return list(self.record)
