# M6. An upload makes a reload stop the commands

Status: open

**Found by** the outside test of a whole port's record (a model).

**The case that fails.** M6: a reload that changes a peer starts no stream before the slowest has ended. With an upload of low priority waiting, commands stop for over a second. The crane's `keep_alive` changes three times. With --control the upload is light, so that none of it waits.

**Cause.** A reload or a move rebuilds the stream, and only part of its state is carried over. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/record/m6-an-upload-makes-a-reload-stop-the-commands.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
