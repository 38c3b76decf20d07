# A new superuser inherited the nights of a dropped namesake

**Found by.** A model that tested the operator's tools, from the code.

**How it showed.** Her night under the same name was planned as done, so its appends would have been skipped.

**Cause.** A superuser sees all of `system.jobs`, which tells users by their names.

**Fix.** A night is refused if the receipt of one of its done jobs is another user's.

**Test.** `NightWatchesTest.theNightOfADroppedSuperuserIsNotThatOfHerNamesake`
