# UA1. A desk's stop can lose its last command with no number

Status: fixed

**Found by** the outside test of desks (a model).

**How it showed.** In 8 of 8 stops the desk logged no end and the crane's was not clean. In 2 the last of 40 commands had no number.

**Cause.** All streams closed together, and the first to end took the crane away at the host. A port and its log went before its stream's end.

**Fix.** A desk that stops closes its commands first. Their ports stay until those have ended, and only the last gives the crane up.

**What failed.** At first each port gave the crane up as it went, so an idle stream, or another host's, cut a busy one short.

**Cost.** The stop takes one more round trip. The commands get 0.7 s of its second. A reload that restarts the desk's connection is as before.

**Test.** `a_crane_gets_the_last_commands_and_the_last_number_of_a_desk_that_stops`, which fails with the program from before.
