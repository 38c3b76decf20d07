# An INSERT that was corrected while it ran was applied twice

**Scripts.** `night-corrected-while-running-appends-twice`

**Found by.** A model that tested the receipts of nights.

**How it showed.** The command had been killed, and its job went on.

**Cause.** A job that has left the files was known only once it was done.

**Fix.** The night is refused until that job has ended.

**Test.** `NightHistoryTest.aCorrectionWaitsForTheJobThatItCorrects`
