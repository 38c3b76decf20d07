# A night was done although its output had been dropped

**Found by.** A model that read the code of nights.

**How it showed.** The same command exited with 0 after somebody had dropped a table that the night makes. It did so too after rows had come into a source that the night reads and then alters.

**Cause.** Others' changes to a job's own target were never a reason to run. And a change of the columns made all later rows count as the night's own.

**Fix.** Both are stale. The timeline tells a DROP from a RENAME, and the message advises the `--rerun` that makes the table again.

**Test.** `NightEvidenceTest.aNightWhoseOutputIsDroppedIsNotDone`, and the next
