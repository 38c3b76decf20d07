# One user could use up the cluster's grants, and its room for views and comments

**Scripts.** None; it was a lead.

**Found by.** The review before the fixes began, as a lead.

**How it showed.** A user who granted 100,000 privileges on her own tables, or stored 128 MB of views, made GRANT or CREATE VIEW fail for everybody.

**Cause.** Both limits were for the cluster only.

**Fix.** From cluster version 5 an ordinary user may have seven times as much of either as then stays free, as with [the catalog's
memory](limits-metadata-kills-catalog.md).

**Test.** `CatalogMemoryLimitTest.aUserLeavesOthersRoomForGrantsAndViews`.

**Cost.** One ordinary user's objects can have 87,500 grants, not 100,000.
