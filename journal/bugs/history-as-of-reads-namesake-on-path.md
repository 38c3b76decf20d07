# AS OF read a namesake further down the search path

**Scripts.** `history-as-of-reads-namesake-on-path`

**Found by.** A model that tested backups and history.

**How it showed.** After a user had dropped her `t`, `t FOR TIMESTAMP AS OF` an earlier time gave the rows of `public.t`.

**Cause.** The name was resolved among the tables of now.

**Fix.** Once its point is known, the session resolves it again in the history. A schema whose history of that name starts later counts too, and gives 42P01, since an earlier version may have expired. Nothing is known of a table whose whole history has ended.

**Cost.** One more read of the catalog for a statement with AS OF.

**Test.** `TableHistoryTest.aPointMeansTheTableThatWasFirstOnThePathThen`.
