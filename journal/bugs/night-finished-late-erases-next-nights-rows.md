# A night that was finished late erased the next one's rows

**Found by.** A model that tested nights.

**How it showed.** Monday published a work table that it had made of a table's rows before Tuesday added to them. Other nights read a stage or a date that Tuesday had changed.

**Cause.** Nights of one file passed over each other's writes, and took turns with any table that they replace.

**Fix.** Such a write counts while the night has yet to write that table. A night that has read the table before replacing it takes no turn, which also covers one that is mended after it was done. [`PreparedInputRule`](night-stage-cleared-by-where-bills-other-night-twice.md) covers the stage and the date.

**Test.** `NightInputsTest.aNightThatIsFinishedLateKeepsTheNextOnesRows` and `soDoesOneThatIsMendedLate`

**Cost.** Such nights are stale.
