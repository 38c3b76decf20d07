# A COPY that rewrote what it read was applied twice

**Scripts.** `external-takeover-applies-copy-twice`

**Found by.** The review before the fixes began.

**How it showed.** Its coordinator died after publishing, and the next ran the query on the job's own output.

**Cause.** Nothing told the new owner that the job had published.

**Fix.** It settles the recorded publication first, and runs the query only if that was undone. [Publishing](../external-output.md#publishing) has the
protocol.

**Test.** `CopyToLocationTest.aJobThatRewritesWhatItReadsIsAppliedOnce`. Two tests of that class asserted the old behaviour and were changed:
`aJobWithAKeyIsFinishedByTheCoordinatorThatTakesItOver` expects 4 tasks and not 8, and `aJobThatFailsAfterATakeoverSaysThatItsFilesMayExist` became
`aJobThatHasPublishedIsDoneWhateverItsUserMayDoByTheTakeover`.
