# Good copies were deleted in favour of damaged ones

**Scripts.** `replica-good-copies-dropped-for-unverified-ones`

**Found by.** The review before the fixes began.

**How it showed.** Two workers came back with their files cut to length zero. The copies that repair had made meanwhile were deleted as surplus, which
left one good copy.

**Cause.** An inventory has only names, and repair gave up surplus replicas without having the others read.

**Fix.** `SurplusReplicaRemover` has every holder that remains verify the file first, and reports the damage that it finds. The catalog does not count
a holder that has restarted since the report was dated.

**Test.** `RepairAroundFaultsTest`, and `ReplicaTrackerTest.aHolderThatHasRestartedSinceItWasVerifiedDoesNotMakeAnotherSurplus`. One existing test
changed: `SecondLayoutCatalogTest.repairKeepsALayoutOnTheFirstTwoMembersOfItsCopysetThatServe` dated its report before a holder's return, which is now
refused. It dates it after the return, and checks the same.

**Cost.** Each file that is moved is read once more on each of its holders, at up to 64 MB a second for a worker. From cluster version 5 on,
`DropSurplusReplicas` is applied by the stricter rule.

The script keeps the scrubber away with 400 empty tables. Since the scrubber goes by files, those no longer delay it. The script held before that change
too, and `RepairAroundFaultsTest`, which replaces it, has no scrubber.
