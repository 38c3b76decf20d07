# One SUBPARTITIONED BY with a new function made a rollback impossible

**Scripts.** `backup-new-function-blocks-rollback`, which needs a build of the release before. It holds now, and has become tests.

**Found by.** A tester of upgrades and backups.

**How it showed.** Before the upgrade was finalized, a table was made `SUBPARTITIONED BY (doc::jsonb ->> 0)`. Every member of the release before then ended at that entry of the log.

**Cause.** A subpartitioning stores its functions as plain numbers, in which the leader's check sees no version. This round added ten functions, and DECIMAL forms of three others.

**Fix.** `FunctionHistory` knows these, and at version 4 such an expression is refused with 0A000. At version 5 it sets a field that is marked with that version, which the leader checks too.
All other fields and constants of the log and the snapshot were compared with those of 9b87dbd5, and each new one has its mark.

**Test.** `SubpartitionsAcrossUpgradeTest.aFunctionThatTheReleaseBeforeLacksWaitsForVersion5`. `PreviousReleaseSchemaTest` repeats the comparison, with a list that was taken from a build of 9b87dbd5.

**Cost.** Such expressions wait for version 5, though the release before accepted their text. Format: `Subpartitioning.needs_version5`.
