# The deadline of a third copy started again when all coordinators restarted

**Scripts.** None. It is W5 in the list of promises.

**Found by.** The author of [the list of promises](../promises-audit.md#where-the-documents-promise-less), as its weak spot W5.

**How it showed.** It was read from the code, and the guarantees admitted it. Restarts within each hour could have kept a table at two copies for as
long as the network was full.

**Cause.** Only the coordinators' memory knew how old each attempt was.

**Fix.** A coordinator that takes over repair without an hour of samples makes them up from the times in the job history. It errs by up to a tenth of
the deadline, on the early side. The guarantees no longer have the exception.

**Test.** `RepairAroundFaultsTest.aCoordinatorThatHasJustStartedKnowsHowLongAThirdCopyHasWaited`.

**Cost.** After such a restart, old files that were waiting to be rebuilt or moved compete with jobs at once.
