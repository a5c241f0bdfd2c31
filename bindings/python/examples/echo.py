"""Answers each of the console's commands."""

import hawser

with hawser.Endpoint("crane.toml") as endpoint:
    console = endpoint.peer("console")
    answers = console.sender("answers")
    for event in console.receiver("commands"):
        if isinstance(event, hawser.Message):
            answers.wait_for_epoch()
            answers.send(b"done: " + event.data)
