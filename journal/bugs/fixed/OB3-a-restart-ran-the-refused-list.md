# OB3. A restart ran the refused list

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** A reload refused a list in which a standby had slid. A crash then started that file, and the right list was refused in its turn. When the controller died, nobody took over.

**Cause.** The copy in memory had only the controller's number, and a reload trusts the running list.

**Fix.** The copy has every console's number, and a restart refuses any that has slid to an unwritten one.

**Cost.** A crane that crashes with such a file stays down until the file is mended, as with any other mistake in it.

**Test.** `a_restart_refuses_a_standby_that_has_slid_as_a_mistake_in_the_file`. It failed before the fix.

**After a boot** there is no copy, so at first the slid list ran. The numbers are now in the line itself, which the disk has too. Test: `neither_end_starts_with_a_list_in_which_a_console_has_slid_even_after_a_boot`, which failed before.

**Not covered.** A start takes a standby's written number.
