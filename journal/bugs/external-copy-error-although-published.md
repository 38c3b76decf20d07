# A COPY reported a definite error although it had replaced the old output

**Scripts.** `external-copy-error-although-published`

**Found by.** The review before the fixes began.

**How it showed.** A lost answer gave 58P01, and a refused deletion 42501.

**Cause.** Any error but 58030 was taken as proof that nothing had appeared.

**Fix.** No error of a store is believed. The publication is settled by looking at the store, and the job stays unfinished until that succeeds.
[Publishing](../external-output.md#publishing) has the protocol.

**Test.** `FolderPublicationTest.aCoordinatorThatDiesLeavesOneWholeOutput`, and the script, which stays because it loses answers of a store.
