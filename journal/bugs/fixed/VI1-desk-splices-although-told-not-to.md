# VI1. A desk spliced although a reload had set `splice = false`

Status: fixed

Found by the outside test of the fixes (a model).

**How it showed.** With two hosts, 100 of 100 packets were rewritten, until a restart.

**Cause.** TA10's fix left `splices` out of the settings that belong to a port.

**Fix.** `share_port_of` copies it.

**Test.** `every_host_of_a_desk_has_its_ports_choice_not_to_splice` failed before the fix. Both forms of the finder's script hold.
