# A damaged entry silently undid every later write

**Scripts.** `raft-single-member-forgets-silently`

**Found by.** The review before the fixes began.

**How it showed.** One bit flipped in the log of a lone member. It started without an error, with half of the rows. In a group such a member counted
as intact, so two of them could outvote a confirmed write.

**Cause.** Ratis was told to cut the log at the first entry that it could not read, whatever the reason.

**Fix.** `RaftFolderRecovery` reads the log first. A bad entry is taken for an interrupted write only if one of its sectors is all zeros, and if the
member had not applied it. For that, each member notes its last applied entry in the file `applied`, which also shows a segment that has been deleted
or cut short. Anything else is damage: a lone member refuses to start and leaves its log as it is, and a member of a group sets its log aside and
counts as blank.

**Test.** `RaftReplicaTest.aFlippedBitIsDamageEvenInTheLastEntry`, `aHoleInAppliedEntriesIsDamage` and
`aHoleInEntriesThatWereNeverAppliedIsAnInterruptedWrite`; `CatalogServerTest.aLoneMemberWithADamagedLogDoesNotStart` and
`twoMembersThatHaveLostTheirLogsStopTheCatalog`.

**Cost.** A new file of 16 bytes, written without a sync for each command; the earlier release ignores it. The log is read twice at a start. Two
damaged logs of three now stop the catalog, as two empty disks do, even if the third member happens to have everything.
