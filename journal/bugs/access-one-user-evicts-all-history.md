# One user could evict everybody's history

**Scripts.** `access-one-user-evicts-all-history`

**Found by.** A model that tested rights.

**How it showed.** About a hundred TRUNCATEs of a wide table with a retention filled the room for records. Every other version was then evicted within seconds.

**Cause.** Nothing limited the records that a retention keeps, they counted against the room of the others, and eviction took the oldest of all users.

**Fix.** Each kept version is charged to its owner. Retained records have a limit for each user and evict nothing, and eviction takes from the owner who has the most, on disks too. See [fair-eviction.md](../fair-eviction.md).

**Cost.** Changes to a table with a retention fail once its owner's records take twice the catalog's room. Each kept version has one more index entry, and the upgrade rewrites all their entries in one command.

**Test.** `HistoryEvictionTest`, and `CatalogMemoryLimitTest.aUsersRetentionsKeepOnlySoManyRecords`.
