# A night of cluster version 7 ran again if its files had changed

**Found by.** A model that tested nights.

**How it showed.** It was refused only if its words and paths were the same. Otherwise it appended twice.

**Cause.** The command looked for the keys that some of the present jobs would have had. It also took an error of that query for no such job.

**Fix.** `EarlierReleases` looks for any key of the former form under the night's name, and an error ends the command.

**Test.** `NightIdentityTest.aNightOfAReleaseWithoutRecordsIsKnownByItsNameAlone`

**Cost.** The first run of a named night scans those of its user's jobs that are older than all her recorded nights. An earlier measurement gives about 13 s for a full history of them.
