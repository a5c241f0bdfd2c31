# I7. Removing a console from a list cuts the controller off

Status: fixed

Found by the outside test of control (a model).

**How it showed.** The first entry of a list with no `number`s was removed. The controller was shut out until its own reload, and a standby got the crane.

**Cause.** A number is by default a place in the list, and the handshake has it.

**Fix.** A reload at either end refuses another number for a known key, and says what to write. The crane's copy in memory has its controller's number, so a restart refuses that too. A written `number` may change while there is no `takeover_after`. To find a console by its key was rejected, since tokens and relays go by the number.

**Cost.** Such a file needs an edit, and the crane does not restart with it in that boot.

**A console's start** remembered no number at first, and was cut off in silence. It now saves a number that is not written, and refuses such a file too. Until that is mended it is down, as with any other mistake. Test: `neither_end_starts_with_a_list_in_which_a_console_has_slid_even_after_a_boot`, which failed before.

**Tests.** The two about numbers in `handover_reloads`.
