# A night was done although a RESTORE had taken its rows

**Found by.** A model that tested nights.

**How it showed.** After its table had been restored to the version before it, a night said that it was done and exited with 0.

**Cause.** The timeline showed a RESTORE like any other change of the definition.

**Fix.** It now has the restored state. `RestoredWrites` runs the steps after that state again, on the table as it is, if nobody has written since. A state from before a mend may have their rows, and makes them stale.

**Test.** `NightEvidenceTest.whatARestoreHasTakenBackRunsAgain`, and the two after it
