# One wrong clock misdated versions

**Scripts.** `history-one-wrong-clock-misdates-versions`

**Found by.** A model that tested backups and history.

**How it showed.** With a member down and a slow leader, FOR TIMESTAMP AS OF gave the rows of a later time.

**Cause.** An entry kept only the leader's guess, and not its bounds.

**Fix.** It keeps bounds that are over 100 ms off, and a time between them fails with 55000, which names the version.

**Cost.** For a day after most members' clocks have jumped, as on a laptop that has slept, times within that jump of a change are refused too.

**Test.** `KeptVersionsTest.aTimeIsRefusedWhereTheClocksDisagreed`.
