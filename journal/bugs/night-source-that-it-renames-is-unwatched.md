# A source was not watched once the night had renamed it

**Found by.** A model that tested the operator's tools.

**How it showed.** The correction of an archived source, or of one that had been given its name back, went unnoticed, with the exit code 0.

**Cause.** A read was followed by its name, and that chain ends at the night's own RENAME.

**Fix.** It goes on under the new name, for a table that the night has not made, until that name means another table. The reader is then stale.

It came back with the record of nights, whose timelines go by names. `RenamedTables` now follows the table by its id.

**Test.** `NightWatchesTest.aSourceIsFollowedToTheNameThatTheNightGivesIt`
