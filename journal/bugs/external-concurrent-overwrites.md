# Two COPYs with OVERWRITE deleted each other's markers

**Scripts.** `external-concurrent-overwrites`

**Found by.** The review before the fixes began.

**How it showed.** A reader got the rows of both, or a confirmed folder had no `_SUCCESS`.

**Cause.** OVERWRITE took the marker of a COPY that was still running.

**Fix.** The catalog lets one job at a time publish at a URL, and markers are deleted by version. [Publishing](../external-output.md#publishing) has
the protocol.

**Test.** `CopyToLocationTest.oneJobAtATimePublishesInAFolder` and `FolderPublicationTest.aLateDeletionSparesALaterFile`

**Cost.** The second job waits, and after a minute fails with 55006.
