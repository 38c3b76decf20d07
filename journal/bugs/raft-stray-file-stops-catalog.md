# One foreign file in a worker's folder stopped the catalog for good

**Scripts.** `raft-stray-file-stops-catalog`

**Found by.** A model that tested the catalog. The manual warned of it.

**How it showed.** A file was copied into a worker's folder under a number that the catalog had skipped. The catalog said that it had gone back in time, also after the file was removed.

**Cause.** A file's name counted as proof that its attempt had once been issued.

**Fix.** A worker now vouches only for what it has stored itself (`WitnessedNumbers`). It syncs the attempt's number on the file's disk, beside the file's own sync, and presents such numbers when it registers or asks about garbage.
Names prove nothing any more. A file with a skipped number is still never deleted.

We did not stamp the files, which would change their format and mean reading them all at a start. Counting only names just above an unsynced mark needs no sync, but guesses: every young cluster uses the same small numbers.

**Test.** `CatalogRollbackTest` and `WorkerMembershipStateMachineTest`. The script holds, and was removed.

**Cost.** One more sync on a worker's disk for each attempt that writes there, in parallel with that of its files. A worker that has just been upgraded, or whose file `witnessed` is lost, proves nothing until it has joined.
