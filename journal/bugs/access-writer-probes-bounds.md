# A user who may only insert into a range table can find its bounds (open)

**Scripts.** `access-writer-probes-bounds`

**Found by.** [A review of the later fixes about rights](access-later-review.md).

**How it showed.** She inserts two rows at a time, and sees from `system.tables.files` whether a bound lies between them. Twenty such statements spell out a key of six digits.

**Cause.** Her rows are stored by the bounds, in one file for each partition that they reach.

**Attempt.** The figures that would have to be hidden were traced on a cluster of three workers, to see whether hiding them would do. Besides `system.tables` and `system.partitions`, her own job's `replica_bytes` and `wire_bytes` double when
the bound lies between her rows, also in a transaction that she rolls back. And with every figure hidden her clock would tell: six million rows of two keys took 168 ms if the bound lay between them and 215 ms if not, since two workers
share the work. A single pair of such statements was right 18 times of 20, on a machine at a load of 60. So nothing was hidden.

**Fix, in part.** A bound no longer is the key that starts its partition. `RangeBoundChooser` takes the roundest number or the shortest prefix between that key and the one before, and leaves out the later keys.
The first write and both kinds of split use it. She still learns how the keys are spread.

**What is left.** Consecutive keys have nothing between them, dates and times keep their keys so that a partition starts with its day, and stored bounds stay. No fix for that keeps range tables as they are.
Hiding the counts of files and rows would take back what docs/sql.md promises a grantee, and leave her own job's bytes and time. Writing her rows elsewhere would end the layout that readers rely on.

**Test.** `ChosenBoundsTest`. The script's first case is now a control, and it is expected to fail for consecutive keys.
