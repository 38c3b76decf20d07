# `stowage sql` ignored output that it could not write

**Scripts.** `command-sql-ignores-write-errors`

**Found by.** The review before the fixes began.

**How it showed.** With standard output on a full disk it exited with 0, and ran the DROP TABLE that followed the export.

**Cause.** `PrintWriter` swallows errors, and nobody asked it for them.

**Fix.** `sql` asks after each statement, and stops. Every command asks before it exits with 0.

**Test.** `CommandOutcomesTest.outputThatCannotBeWrittenIsAFailure`.
