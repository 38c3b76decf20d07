# A catalog that had gone back in time answered, and had confirmed files deleted

**Scripts.** `raft-rollback-deletes-confirmed-files`, and the weak spot W13 of the promises.

**Found by.** The review before the fixes began.

**How it showed.** After a power cut with one old and one empty disk of three, the catalog answered with one row of 21 and no error. It used the same
attempt numbers again, and the workers deleted the forgotten rows' files as the numbers passed them.

**Cause.** Nobody compared what the other nodes had seen with what the catalog remembered.

**Fix.** Every command takes a number, and every answer carries the last number of the catalog's sequence. A coordinator keeps the highest in its folder, and presents it with every
request. Workers present theirs when they ask about garbage, and their files are named after attempts. A number that the catalog has not issued stops
it for good, as a wrong origin does, with an error that says what to do. Comparing with the last number alone would fail once the sequence had passed
the evidence. So after every restart of a member the sequence skips ahead to the time in microseconds, and remembers the gap. Forgotten numbers are
then never used again, and a file from a gap is never garbage. A restore forgets the gaps, and suspends garbage collection instead.

**Test.** `CatalogRollbackTest`. The script stays too, since it alone has real workers.
Its list of the confirmed files is now taken after the power cut. It was taken before, and on a slow machine compaction rightly replaced and
deleted those files in between, which the script took for the bug. Every file that is there at the cut must still stay.

**Cost.** Cluster version 5 adds the command `VerifyNumber`, and the epoch, the gaps and the forgotten number in a snapshot. Attempt numbers and
versions have 16 digits after the first restart of a member, as they had after a restore. A coordinator writes 16 bytes without a sync whenever the
number has risen. At version 4 nothing can be recorded: the catalog only refuses the nodes that know a higher number than it has reached. What no node
remembers cannot be noticed, and until one that remembers is heard from, the catalog answers those that do not.
