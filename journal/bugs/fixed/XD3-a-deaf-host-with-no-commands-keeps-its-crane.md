# XD3. A deaf host with no commands keeps its crane

Status: fixed

Found by the outside test of control (a model), on real processes.

**How it showed.** A host could send, but heard nothing of its crane, whose desk only watched. No standby had taken over after 20 s.

**Cause and fix.** It is [OG1](OG1-a-deaf-host-with-nothing-to-send-keeps-its-crane.md), which was fixed first: a controller said that it was deaf only while it asked for answers. Its script holds since then.

**Cost.** None.

**Test.** `a_controller_that_does_not_hear_is_replaced_although_it_has_nothing_to_send`.
