# `read_postgres` published a part of a table after its lock was lost

**Found by.** A model that tested the feeds.

**How it showed.** The source ended the holder's connection while a TRUNCATE waited for it, as a standby does by itself. Tasks that waited behind the TRUNCATE found the table empty.

**Cause.** A task imported the snapshot before it had its lock, and nothing looked at the holder again.

**Fix.** Once a reader has its locks, it requires that the holder's transaction still has its own. See [the design](../postgres-source.md#one-moment).

**Test.** `PostgresMomentTest`. `scripts/bugs/postgres-lost-lock-publishes-part-of-table.py` stays for the hot standby.
