#!/usr/bin/env python3
"""Each well-formed command of a listed client must get a `command` line for each crane, with its error.
The control gives only the like commands that do."""

from rig import Terminal, crane, desk, main, need, sleep


def play(control):
    t, breaches = Terminal(), []
    t.certificate("quay", "DNS:quay")
    t.inventory["api"]["clients"].append(dict(name="quay"))
    t.start()
    commands = [
        ("tos", "PUT", f"/v1/desks/{desk(1)}", dict(crane=crane(99), mode="control"), 1),
        ("tos", "POST", f"/v1/cranes/{crane(99)}/take", {}, 1),
        ("quay", "POST", "/v1/release", dict(cranes=[crane(1)]), 1),
    ]
    commands += (
        []
        if control
        else [
            ("tos", "PUT", f"/v1/desks/{desk(99)}", dict(crane=crane(1), mode="control"), 1),
            ("quay", "DELETE", f"/v1/desks/{desk(99)}", {}, 1),
            ("tos", "POST", f"/v1/cranes/{crane(1)}/take", dict(if_waiting=True), 1),
            ("quay", "POST", "/v1/release", dict(cranes=[crane(1), crane(2)]), 2),
        ]
    )
    for index, (client, method, path, body, wanted) in enumerate(commands):
        answer = t.ask("north-1", method, path, dict(body, operator=f"badge-{index}"), client)
        need(answer["status"], answer)
        sleep(0.5)
        lines = [it for it in t.log("north-1", "command") if it.get("operator") == f"badge-{index}"]
        if len(lines) < wanted:
            breaches.append(f"{method} {path} {body}: {answer.get('error')}, and {len(lines)} lines of {wanted}")
    return breaches


main(play)
