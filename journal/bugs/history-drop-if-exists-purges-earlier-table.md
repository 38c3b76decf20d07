# DROP TABLE IF EXISTS ... PURGE purged earlier tables

**Scripts.** `history-drop-if-exists-purges-earlier-table`

**Found by.** A model that tested backups and history.

**How it showed.** With no table of that name, it ended the history of those that had been dropped under it.

**Cause.** A free name fell back to the dropped tables.

**Fix.** Only PURGE TABLE does that.

**Test.** `HistoryFollowsTableTest.dropWithPurgeLeavesEarlierTablesOfThatName`.
