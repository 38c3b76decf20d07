# `stowage run --night` repeated finished jobs

**Scripts.** `command-run-repeats-night`

**Found by.** The review before the fixes began.

**How it showed.** Rows were doubled if the file was named `./night.sql` the second time, or had gained a statement at its top.

**Cause.** A job's key hashed the path as it was typed, and the statement's position.

**Fix.** The key hashes the real path and the job's tokens, and counts the equal jobs before it. Queries have keys too, since one that was repeated could fail on a table that the night had dropped since.

**Test.** `CommandOutcomesTest.aNightThatIsRunAgainRepeatsNothing` and `JobFileParserTest.aJobKeepsItsIdentityWhenItsFileIsCorrectedOrSpelledOtherwise`.

**Cost.** The keys have changed. A night that the command of 9b87dbd5 began must be resumed with that command.
