"""The installed package, attached to a service. `from_python.rs` runs this, and names the program."""

import asyncio
import os
import pathlib
import resource
import subprocess
import tempfile
import unittest

import hawser

ADDRESS = os.environ["ADDRESS"]
TIMEOUT = 30
CRANE_KEY, CONSOLE_KEY = hawser.generate_key(), hawser.generate_key()
CRANE = f"""
socket = "crane.sock"
[[peer]]
name = "console"
role = "responder"
id = 7
key = "{CRANE_KEY}"
public_key = "{hawser.public_key(CONSOLE_KEY)}"
receive = [{{ name = "commands", deadline = "5s", ring = true }}]
send = [{{ name = "answers", deadline = "5s", ring = true }}]
path = [{{ name = "direct", listen = "{ADDRESS}" }}]
"""


async def next_message(receiver: hawser.Receiver) -> bytes:
    async for event in receiver:
        if isinstance(event, hawser.Message):
            return event.data
    raise AssertionError("the stream has closed")


class Attached(unittest.TestCase):
    def test_a_program_answers_through_the_rings_of_a_service(self) -> None:
        directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        with self.assertRaisesRegex(hawser.Error, "start `hawser endpoint`"):
            hawser.Endpoint.attach(directory / "crane.sock")
        (directory / "crane.toml").write_text(CRANE)
        (directory / "crane.toml").chmod(0o600)
        command = [os.environ["HAWSER"], "endpoint", "crane.toml"]
        service = self.enterContext(subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, text=True))
        self.addCleanup(service.kill)
        assert service.stdout is not None
        self.assertIn("rings_ready", service.stdout.readline())

        console = self.enterContext(hawser.Endpoint.attach(directory / "crane.sock")).peer("console")
        commands, answers = console.receiver("commands"), console.sender("answers")
        crane = self.enterContext(hawser.Endpoint()).add_peer(
            "crane",
            role="initiator",
            id=7,
            key=CONSOLE_KEY,
            public_key=hawser.public_key(CRANE_KEY),
            paths=[hawser.Path("direct", connect=ADDRESS)],
            streams=[hawser.Send("commands", deadline=5), hawser.Receive("answers", deadline=5)],
        )
        for sender, receiver in [(crane.sender("commands"), commands), (answers, crane.receiver("answers"))]:
            sender.wait_for_epoch(TIMEOUT)
            sender.send(b"hoist")
            self.assertEqual(asyncio.run(asyncio.wait_for(next_message(receiver), TIMEOUT)), b"hoist")
        with self.assertRaisesRegex(hawser.Error, "attached to a service"):
            console.stats()

        # With no descriptor left, only the stream that is being taken fails.
        console.close_stream("answers")
        crane.sender("commands").send(b"slew")
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        try:
            with self.assertRaisesRegex(hawser.Error, "limit on open files"):
                console.sender("answers")
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        console.sender("answers").wait_for_epoch(TIMEOUT)
        crane.sender("commands").send(b"stop")
        while getattr(event := commands.recv(TIMEOUT), "data", None) != b"stop":
            self.assertNotIsInstance(event, (hawser.EpochEnded, hawser.Lost, type(None)))


if __name__ == "__main__":
    unittest.main()
