# A view of the release before is listed with its former types

**Closed.** [The migration](../one-release-at-a-time.md) binds every view again. `RecordedClustersTest` replaces the script.

**Scripts.** `sql-old-view-lists-former-type`.

**Found by.** A tester of upgrades and backups.

**How it showed.** After the upgrade, the catalogs list `date_trunc('month', day)` of a DATE as a TIMESTAMP and `sqrt` of a DECIMAL as a DOUBLE. The view's rows and their description have TIMESTAMPTZ and NUMERIC.

**Cause.** The listings show the types that the catalog recorded, while readers bind the view's text anew. [A replacement keeps the listed types](sql-old-view-cannot-be-replaced.md).

**Fix.** None was tried, for lack of time. Every listing would have to bind every old view, or the catalog would need a command that changes a view's types. No row is wrong, and a view that is dropped and created again is listed rightly.

**Test.** The script. It stands in for the older release by blanking two casts of a view's text in the catalog's log.
