# A suspect query with an idle cursor kept all other suspects waiting

**Found by.** A model that read the code.

**How it showed.** A query under which two workers had died ran in isolation, and kept that only place until its client had read all rows.

**Cause.** Isolation ended only with the job.

**Fix.** It ends when the rows are ready, by the new command `EndIsolation`.

**Test.** `PoisonJobsTest.aSuspectWhoseRowsAreNotReadLetsTheNextOneRun`
