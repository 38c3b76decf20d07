# A removed DELETE stayed in effect, and nothing said so

**Found by.** A model that tested nights.

**How it showed.** The mend exited with 0, and the night's report counted the rows that were left.

**Cause.** A step was undone only by a new one that wrote the same table, and nothing looked at the others.

**Fix.** `AbsentWork` lists all that absent steps have left. The job that uses such a table is stale, until `--absent` says whether to keep the write or take it back. For the second, the command corrects the removed statement by one that changes no rows.

**Test.** `NightIdentityTest.whatARemovedStatementWroteIsNotPassedOver` and `andIsTakenBackBesideOthersRows`

**Cost.** To keep the work of a removed statement, where the night uses its table, takes `--absent keep`.
