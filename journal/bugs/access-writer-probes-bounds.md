# A user who may only insert into a range table can find its bounds (open)

**Scripts.** `access-writer-probes-bounds`

**How it showed.** She inserts two rows at a time, and sees from `system.tables.files` whether a bound lies between them. Twenty such statements spell out a key of six digits.

**Cause.** Her rows are stored by the bounds, in one file for each partition that they reach.

**Why no fix is possible.** None that keeps range tables as they are. Hiding the counts of files and rows would take back what docs/sql.md promises a grantee, and leave her own job's bytes and time, which grow with each file.
Writing her rows elsewhere would end the layout that readers rely on. Bounds that are no keys would still have to lie between neighbouring keys. A hash layout, or declared bounds that never split, has no such keys.

**Test.** The script, which is expected to fail.
