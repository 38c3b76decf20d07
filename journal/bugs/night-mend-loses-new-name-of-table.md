# A mend did not find a table under its new name

**Found by.** `MendedNightsFuzzTest`, with the seed 10005.

**How it showed.** One job read a table, the night renamed it, and another read it under its new name. If both ran again on one branch, the second failed with 42P01, in every run. No table was published.

**Cause.** Putting a table back under its old name takes it from the new one. Nothing gave it back before COMMIT, since that name needed no rewinding of its own.

**Fix.** A step gets such a name reset before it runs.

**Test.** `NightWatchesTest.aMendFindsItUnderBothNames`
