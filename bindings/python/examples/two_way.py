"""Both ends of a connection in one program, with no file, on asyncio."""

import asyncio

import hawser
from hawser import Path, Receive, Send


async def answer(console: hawser.Peer) -> None:
    answers = console.sender("answers")
    await answers.wait_for_epoch_async()
    async for event in console.receiver("commands"):
        if isinstance(event, hawser.Message):
            answers.send(b"done: " + event.data)


async def main() -> None:
    crane_key, console_key = hawser.generate_key(), hawser.generate_key()
    async with hawser.Endpoint() as crane, hawser.Endpoint() as console:
        # The ends have the same id, different roles, and streams of the same names.
        to_console = crane.add_peer(
            "console", role="responder", id=17, key=crane_key, public_key=hawser.public_key(console_key),
            paths=[Path("direct", listen="127.0.0.1:7317")],
            streams=[Receive("commands", deadline=0.5), Send("answers", deadline=0.5)],
        )
        to_crane = console.add_peer(
            "crane", role="initiator", id=17, key=console_key, public_key=hawser.public_key(crane_key),
            paths=[Path("direct", connect="127.0.0.1:7317")],
            streams=[Send("commands", deadline=0.5), Receive("answers", deadline=0.5)],
        )
        answering = asyncio.create_task(answer(to_console))

        commands, answers = to_crane.sender("commands"), to_crane.receiver("answers")
        await commands.wait_for_epoch_async()
        for command in [b"hoist", b"slew", b"stop"]:
            commands.send(command)
            async for event in answers:
                match event:
                    case hawser.Message(data=data):
                        print(data.decode())
                        break
                    case hawser.Lost(numbers=numbers):
                        print("lost", list(numbers))
                        break
    await answering


asyncio.run(main())
