# A dropped user's session still read pg_stat_activity and its cursors

**Scripts.** None; it was a lead.

**Found by.** The review before the fixes began, as a lead.

**How it showed.** After DROP USER, the open session could list who else was connected, and FETCH from its cursors.

**Cause.** Neither asked the catalog anything, and only the catalog knows that a user is gone.

**Fix.** `pg_stat_activity` lists the users first, which fails for a dropped one. FETCH and MOVE ask whether their user exists.

**Test.** `PgCatalogTest.aDroppedUserCanListNothing`, which has these two cases more.

**Cost.** One read of the catalog for each FETCH of a user other than `admin`.
