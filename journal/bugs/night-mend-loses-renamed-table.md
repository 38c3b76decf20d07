# A mend lost a table that it had renamed

**Found by.** `MendedNightsFuzzTest`, with the seed 15027.

**How it showed.** A night replaced a table, renamed it, and made another under the first name. Once the first one's history had ended, a mend was published without the renamed table, and its next reader failed.

**Cause.** A step that replaces a table ran on whatever had the name now, since the old version was gone. The RENAME carried that object off, and the branch took it back at its end.

**Fix.** Such a step needs its own object, so the step that made it runs again.

**Test.** That seed, among `ONCE_FAILED`
