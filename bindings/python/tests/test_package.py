"""The installed package, between real sockets. `from_python.rs` runs this, and gives it an address."""

import asyncio
import fcntl
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest

import hawser
from hawser import Path, Receive, Send

ADDRESS = os.environ["ADDRESS"]
EXAMPLES = pathlib.Path(__file__).parent.parent / "examples"
TIMEOUT = 30
# Long, so that no message misses it on however busy a machine.
DEADLINE = 1.5
CRANE_KEY, CONSOLE_KEY = hawser.generate_key(), hawser.generate_key()


def add_crane(endpoint, streams, **changes):
    path = Path("direct", connect=ADDRESS)
    settings = dict(role="initiator", id=7, key=CONSOLE_KEY, public_key=hawser.public_key(CRANE_KEY))
    return endpoint.add_peer("crane", **(settings | dict(paths=[path], streams=streams) | changes))


def add_console(endpoint, streams):
    return endpoint.add_peer(
        "console",
        role="responder",
        id=7,
        key=CRANE_KEY,
        public_key=hawser.public_key(CONSOLE_KEY),
        paths=[Path("direct", listen=ADDRESS)],
        streams=streams,
    )


def next_event(receiver):
    """The next but for new epochs and targets, and for changes of the link, which a busy machine may cause."""
    while True:
        event = receiver.recv(TIMEOUT)
        if not isinstance(event, (hawser.NewEpoch, hawser.TargetRate, hawser.LinkDown, hawser.LinkUp)):
            return event


class HiddenPauses(unittest.TestCase):
    def test_a_message_that_has_been_read_is_checked_soon(self):
        with hawser.Endpoint() as crane, hawser.Endpoint() as console:
            events = add_console(crane, [Receive("commands", deadline=TIMEOUT / 3)]).events()
            sender = add_crane(console, [Send("commands", deadline=TIMEOUT / 3)]).sender("commands")
            epoch = sender.wait_for_epoch(TIMEOUT)
            sender.send(b"stop")
            self.assertEqual(events.checked(epoch), 0)
            self.assertEqual(next_event(events).data, b"stop")
            give_up = time.monotonic() + TIMEOUT
            while not events.checked(epoch) and time.monotonic() < give_up:
                events.try_recv()
                time.sleep(0.01)
            self.assertEqual(events.checked(epoch), 1)


class SeveralConsoles(unittest.TestCase):
    def test_a_standby_takes_the_crane_and_its_commands_arrive(self):
        south_key = hawser.generate_key()
        keys = dict(north=CONSOLE_KEY, south=south_key)
        consoles = [hawser.Console(name, hawser.public_key(key)) for name, key in keys.items()]
        with hawser.Endpoint() as crane, hawser.Endpoint() as north, hawser.Endpoint() as south:
            state = tempfile.TemporaryDirectory(dir=os.environ.get("RUNTIME_DIRECTORY"))
            self.addCleanup(state.cleanup)
            paths, streams = [Path("direct", listen=ADDRESS)], [Receive("commands", deadline=DEADLINE)]
            peer = crane.add_peer(
                "centre", role="responder", id=7, key=CRANE_KEY, consoles=consoles, paths=paths, streams=streams,
                state_directory=state.name,
            )
            events = peer.receiver("commands")
            self.assertIsNone(next(it for it in events if isinstance(it, hawser.Controller)).console)
            for endpoint, (name, key) in zip([north, south], keys.items()):
                console = add_crane(endpoint, [Send("commands", deadline=DEADLINE)], key=key, consoles=consoles)
                console.take()
                sender = console.sender("commands")
                sender.wait_for_epoch(TIMEOUT)
                sender.send(name.encode())
                self.assertEqual(next(it for it in events if isinstance(it, hawser.Controller)).console, name)
                self.assertEqual(next(it for it in events if isinstance(it, hawser.Message)).data, name.encode())


class Connected(unittest.TestCase):
    def setUp(self):
        self.crane = self.enterContext(hawser.Endpoint())
        self.console = self.enterContext(hawser.Endpoint())
        self.at_crane = add_console(self.crane, [Receive("commands", deadline=DEADLINE)])
        self.at_console = add_crane(self.console, [Send("commands", deadline=DEADLINE, priority="high")])
        self.sender = self.at_console.sender("commands")
        self.epoch = self.sender.wait_for_epoch(TIMEOUT)

    def test_messages_come_whole_and_in_order_and_are_counted(self):
        messages = [b"", os.urandom(hawser.MAX_MESSAGE), bytearray(b"two"), memoryview(b"three")]
        events = self.crane.events()
        for seq, message in enumerate(messages):
            self.assertEqual(self.sender.send(message, age=0.25), (self.epoch, seq))
            event = next_event(events)
            self.assertEqual((event.peer, event.stream), ("console", "commands"))
            self.assertEqual((event.epoch, event.seq, event.data), (self.epoch, seq, message))
            self.assertTrue(event.age >= 0.25 and time.monotonic_ns() < event.valid_until_ns)
            self.assertFalse(event.has_expired())
        stats = self.at_crane.stats()
        self.assertTrue(stats.connected and stats.paths["direct"].bytes_received > hawser.MAX_MESSAGE)
        self.assertEqual(stats.streams["commands"].received, len(messages))

    def test_a_slow_program_is_told_what_was_late_and_what_was_lost(self):
        receiver = self.at_crane.receiver("commands")
        for message in [b"released", b"held", b"behind"]:
            self.sender.send(message)
        kept = next_event(receiver)
        self.assertEqual(next_event(receiver).data, b"held")
        time.sleep(DEADLINE)
        late, lost = next_event(receiver), next_event(receiver)
        self.assertEqual((type(late), late.numbers), (hawser.Late, range(1, 2)))
        self.assertEqual((type(lost), lost.numbers), (hawser.Lost, range(2, 3)))
        self.assertEqual(kept.data, b"released")
        self.assertTrue(kept.has_expired())

    def test_a_sender_is_told_what_it_shed_and_that_a_stream_is_refused(self):
        events = self.at_console.events()
        self.sender.send(b"stale", age=2 * DEADLINE)
        self.assertEqual(next_event(events), hawser.Shed(peer="crane", stream="commands", among=range(1), count=1))
        self.at_console.add_stream(Send("misspelt"))
        self.assertEqual(next_event(events), hawser.Refused(peer="crane", stream="misspelt"))
        self.assertRaises(hawser.StreamRefused, self.at_console.sender("misspelt").wait_for_epoch, 0.1)
        self.assertRaises(hawser.TooLong, self.sender.send, bytes(hawser.MAX_MESSAGE + 1))
        self.assertRaises(TypeError, self.sender.send, "text")

    def test_a_sender_is_told_its_target_rate(self):
        self.sender.send(b"frame")
        target = next(event for event in self.sender.events() if isinstance(event, hawser.TargetRate))
        self.assertTrue(target.bits_per_second > 0 and self.sender.target_rate() > 0)
        self.assertFalse(target.survives_a_cut)
        self.assertGreater(target.largest_burst, 0)

    def test_a_release_and_a_take_are_told_to_the_crane(self):
        receiver = self.at_crane.receiver("commands")
        self.assertRaises(hawser.Error, self.at_crane.take)
        self.at_console.release()
        self.at_console.take()
        told = (event.console for event in receiver if isinstance(event, hawser.Controller))
        self.assertEqual([next(told), next(told)], [None, "console-0"])
        self.assertNotEqual(self.sender.wait_for_epoch(TIMEOUT), self.epoch)

    def test_closing_ends_a_loop_in_another_thread(self):
        seen = []
        reader = threading.Thread(target=seen.extend, args=[self.at_crane.receiver("commands")])
        reader.start()
        self.sender.send(b"last")
        self.at_console.close_stream("commands")
        self.assertRaises(hawser.Closed, self.sender.send, b"more")
        self.crane.close()
        reader.join(TIMEOUT)
        self.assertIn(b"last", [event.data for event in seen if isinstance(event, hawser.Message)])
        self.assertEqual([type(event) for event in seen[-2:]], [hawser.EpochEnded, hawser.StreamClosed])
        self.assertEqual(seen[-2].confirmed, seen[-2].next)
        self.assertRaises(hawser.Closed, self.crane.peers)

    def test_a_task_that_keeps_cancelling_its_wait_misses_nothing(self):
        async def run():
            receiver, numbers = self.at_crane.receiver("commands"), []
            while len(numbers) < 100:
                try:
                    async with asyncio.timeout(0.002):
                        event = await receiver.recv_async()
                except TimeoutError:
                    self.sender.send(b"tick")
                else:
                    numbers += [event.seq] if isinstance(event, hawser.Message) else []
            return numbers

        self.assertEqual(asyncio.run(asyncio.wait_for(run(), TIMEOUT)), list(range(100)))


class Alone(unittest.TestCase):
    def test_wrong_settings_are_named_and_leave_the_endpoint_working(self):
        with hawser.Endpoint() as endpoint:
            for words, streams, changes in [
                ("role", [], dict(role="boss")),
                ("key: expected a private key", [], dict(key="secret")),
                ("exactly one of", [], dict(paths=[Path("none")])),
                (r"path\[thin\].mtu", [], dict(paths=[Path("thin", connect=ADDRESS, mtu=5)])),
                ("`deadline` is -1", [Send("video", deadline=-1)], {}),
                ("unknown priority", [Send("video", priority="urgent")], {}),
                (r"receive\[video\].delivery", [Receive("video", steady_latency=1)], {}),
            ]:
                self.assertRaisesRegex(ValueError, words, add_crane, endpoint, streams, **changes)
            for words, changes in [
                ("id", dict(id=-1)),
                ("mtu", dict(paths=[Path("wide", connect=ADDRESS, mtu=70_000)])),
                ("number", dict(consoles=[hawser.Console("north", "key", 256)])),
                ("keep_alive", dict(keep_alive=-1)),
            ]:
                self.assertRaisesRegex(hawser.ConfigError, words, add_crane, endpoint, [], **changes)
            self.assertRaises(TypeError, add_crane, endpoint, ["video"])
            self.assertRaisesRegex(hawser.Error, "no peer `crane`", endpoint.peer, "crane")
            with self.assertWarnsRegex(hawser.ConfigWarning, "target_miss"):
                add_crane(endpoint, [Send("video", target_miss=0.1)])
        self.assertRaisesRegex(hawser.ConfigError, "absent.toml", hawser.Endpoint, "absent.toml")

    def test_a_wait_ends_at_its_timeout_and_at_a_signal(self):
        def interrupt(*_):
            raise KeyboardInterrupt

        signal.signal(signal.SIGALRM, interrupt)
        peer = add_crane(self.enterContext(hawser.Endpoint()), [Send("commands"), Receive("video")])
        sender, receiver = peer.sender("commands"), peer.receiver("video")
        self.assertRaises(TimeoutError, receiver.recv, 0.01)
        self.assertRaises(hawser.NoEpoch, sender.wait_for_epoch, 0.01)
        for wait in [receiver.recv, sender.wait_for_epoch]:
            with self.assertRaises(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_REAL, 0.05)
                wait()


class Fork(unittest.TestCase):
    PROGRAM = """
from test_package import *

crane, console = hawser.Endpoint(), hawser.Endpoint()
receiver = add_console(crane, [Receive("commands", deadline=DEADLINE)]).receiver("commands")
sender = add_crane(console, [Send("commands", deadline=DEADLINE)]).sender("commands")
events = console.events()
sender.wait_for_epoch(TIMEOUT)
for _ in range(20):
    # The workers then hold their locks for much of the time.
    for _ in range(200):
        sender.send(b"hoist")
    if (child := os.fork()) == 0:
        signal.alarm(TIMEOUT)
        del receiver, sender, events
        crane.close()
        sys.exit()
    assert os.waitpid(child, 0)[1] == 0, "the child hangs"
sender.send(b"stop")
while getattr(next_event(receiver), "data", None) != b"stop":
    pass
"""

    def test_a_child_exits_and_leaves_its_parents_connection_alone(self):
        subprocess.run([sys.executable, "-c", self.PROGRAM], cwd=pathlib.Path(__file__).parent, check=True)

    def test_each_call_of_a_child_fails_at_once(self):
        uses = """signal.alarm(TIMEOUT)
        for call in [lambda: sender.send(b"slew"), receiver.recv, console.events, lambda: crane.peer("console")]:
            unittest.TestCase().assertRaises(hawser.Error, call)
        assert not crane.peers()"""
        program = self.PROGRAM.replace("signal.alarm(TIMEOUT)", uses)
        subprocess.run([sys.executable, "-c", program], cwd=pathlib.Path(__file__).parent, check=True)

    def test_a_child_keeps_no_lock_of_its_parents_crane(self):
        consoles = [hawser.Console("north", hawser.public_key(CONSOLE_KEY))]
        settings = dict(role="responder", id=7, key=hawser.generate_key(), consoles=consoles)
        settings |= dict(paths=[Path("direct", listen=ADDRESS)], streams=[Receive("commands")])
        # A close does not wait for the disk, so a write can meet the directory's removal.
        settings["state_directory"] = self.enterContext(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
        with hawser.Endpoint() as crane:
            crane.add_peer("centre", **settings)
            if (child := os.fork()) == 0:
                time.sleep(TIMEOUT)
                os._exit(0)
            self.addCleanup(os.kill, child, signal.SIGKILL)
        with hawser.Endpoint() as crane:
            crane.add_peer("centre", **settings)

    def test_a_child_keeps_no_lock_of_its_dead_parents_notes(self):
        program = """
import hawser, os, sys
endpoint = hawser.Endpoint("receiver.toml")
if os.fork() == 0:
    print(flush=True)
    sys.stdin.read()
os._exit(0)"""
        directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        subprocess.run([os.environ["HAWSER"], "init"], cwd=directory, check=True, stdout=subprocess.DEVNULL)
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=os.environ | dict(RUNTIME_DIRECTORY=directory))
        with subprocess.Popen([sys.executable, "-c", program], cwd=directory, **pipes) as parent:
            parent.stdout.readline()
            self.assertEqual(parent.wait(), 0)
            [notes] = directory.glob("hawser-notes-*")
            with notes.open() as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


class Examples(unittest.TestCase):
    def test_echo_answers_from_its_own_process(self):
        directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        (directory / "crane.toml").write_text(f"""
            [[peer]]
            name = "console"
            role = "responder"
            id = 7
            key = "{CRANE_KEY}"
            public_key = "{hawser.public_key(CONSOLE_KEY)}"
            receive = [{{ name = "commands", deadline = "{DEADLINE}s" }}]
            send = [{{ name = "answers", deadline = "{DEADLINE}s" }}]
            path = [{{ name = "direct", rate = "10Mbit/s", listen = "{ADDRESS}" }}]""")
        (directory / "crane.toml").chmod(0o600)
        crane = self.enterContext(subprocess.Popen([sys.executable, EXAMPLES / "echo.py"], cwd=directory))
        self.addCleanup(crane.kill)
        streams = [Send("commands", deadline=DEADLINE), Receive("answers", deadline=DEADLINE)]
        peer = add_crane(self.enterContext(hawser.Endpoint()), streams)
        peer.sender("commands").wait_for_epoch(TIMEOUT)
        peer.sender("commands").send(b"hoist")
        self.assertEqual(next_event(peer.receiver("answers")).data, b"done: hoist")

    def test_two_way_prints_each_answer(self):
        program = (EXAMPLES / "two_way.py").read_text().replace("127.0.0.1:7317", ADDRESS)
        printed = subprocess.check_output([sys.executable, "-c", program], text=True, timeout=TIMEOUT)
        self.assertEqual(printed, "done: hoist\ndone: slew\ndone: stop\n")


if __name__ == "__main__":
    unittest.main()
