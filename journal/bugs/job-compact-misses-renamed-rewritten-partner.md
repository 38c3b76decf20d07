# COMPACT leaves deleted rows in a stored join whose partner has been both renamed and rewritten

**Scripts.** `job-compact-misses-renamed-rewritten-partner`

**How it showed.** After `SET PARTITIONED BY`, `RENAME TO`, DELETE and COMPACT of a stored join's partner, the deleted value was still on two workers' disks 30 s later. After either change alone it was erased.

**Cause.** `DeletedRowEraser` knows a partner by the name or the layout version that the join recorded, and both have changed.

**Fix.** None; the bug is open. [Matching by the layout version](job-compact-misses-stored-joins.md) closed the case of a rename alone. Not tried: emptying a join when its partner is rewritten,
or keeping the name in the join up to date.

**Test.** The script, which is expected to fail.
