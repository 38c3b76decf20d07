# A night's second command missed the mending of its work table

**Found by.** A model that tested the fixes to nights.

**How it showed.** A night ran as two commands. After the next night had taken its turn at their work table, the first was mended, and the second stayed done with the old figures and the exit code 0.

**Cause.** The search for corrections ended at the other night's turn. Behind that, a work table was allowed to take later nights' rows because no job of that command made anything lasting of it.

**Fix.** The search passes over the other night's turn and goes on. A table may take later rows only if the command has all the files that this night and the later ones have run.

**Test.** `NightsInTurnTest.aNightsSecondCommandFollowsWhatItsFirstHasMadeAnew`, and the one after it

**Cost.** One more query. A file that is mended alone is stale if it sums up a table that later nights have loaded.
