# YO6. A new name, or a new port for metrics, hides the stored history

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** After `[names]` was rolled out, `explain 1` no longer said who drove or when the desk was black. A new `metrics` address hid every entry.

**Cause.** Entries and incidents have only the name of their time, and were filtered by today's. The entries' files were named by the `metrics` address.

**Fix.** A store notes when a name passes to a crane, and reads each entry by the name's meaning at its time. A host notes its file's names, and a desk those of its assignments. The entries' files go by the path of the configuration.

**Cost.** One more small file in the store, and the key `crane_id` in the log's `desk` line. A name that was given up before this version is not known.

**Test.** `watch::names`.
