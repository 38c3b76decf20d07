# A JSON file of other keys was loaded as NULLs

**Found by.** A model that tested files and feeds.

**How it showed.** Among over 32 files it gave rows of NULLs, and among fewer it was refused.

**Cause.** With declared columns planning opens only a sample, and the reader of JSON did not hold the other files to it.

**Fix.** The split that starts a file answers for its keys (`JsonKeyCheck`). If its own lines do not settle that, it searches the rest.

**Test.** `CopyFromUrlTest.aJsonFileOfOtherKeysIsRefusedAmongMany` and `aKeyMayFirstAppearAtTheEndOfALargeFile`. `LedgerLoadTest.soIsAJsonFileOfOtherKeys` has a ledger.

**Cost.** If a key first appears late in a large file, one task reads up to there.
