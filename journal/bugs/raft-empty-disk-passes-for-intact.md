# A member without a log counted as intact

**Scripts.** `raft-empty-disk-passes-for-intact`

**Found by.** The review before the fixes began.

**How it showed.** Two of three members lost their logs, either while they ran or before two starts. The catalog went on without a confirmed row, and
without an error.

**Cause.** Whether a member was blank was decided once for each process, from whether a folder existed, and was not written down.

**Fix.** At every start of Ratis the folder is locked and its card read again, and a member without a card, or with neither a snapshot nor an entry,
is marked blank on disk before it answers anybody. A running member whose folder has gone stops within a moment, since writes to its open segment
would still succeed.

**Test.** `CatalogServerTest.twoMembersThatHaveLostTheirLogsStopTheCatalog`.
