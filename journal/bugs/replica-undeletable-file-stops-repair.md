# One file that could not be deleted stopped all deleting on its worker

**Scripts.** `replica-undeletable-file-stops-repair`

**Found by.** The review before the fixes began.

**How it showed.** Damaged copies on that worker were never replaced, and the files of dropped tables stayed.

**Cause.** The first failed deletion ended the collector's step, before it confirmed any revoked replica.

**Fix.** `FileGarbageCollector` goes on with the other files, and confirms only those that are gone. Likewise, an unsynced leftover that cannot be
deleted no longer keeps a worker from starting.

**Test.** `WorkerMembershipStateMachineTest.aFileThatCannotBeDeletedHoldsUpNoOtherAndIsNotConfirmed`, and
`LocalDataFileStoreTest.aLeftoverThatCannotBeDeletedDoesNotKeepTheStoreClosed`.
