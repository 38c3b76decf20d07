# A materialized view lost its ORDER BY at its first REFRESH

**Scripts.** `patch-refresh-loses-order-by`

**Found by.** A model that tested patches and materialized views.

**How it showed.** A top ten became any ten.

**Cause.** REFRESH wrote all rows of the view, and a write drops a view's order. Unique indexes were checked by grafting on the plan of an INSERT, which has none either.

**Fix.** REFRESH binds the view's own query and builds the write as CREATE does. The checks of unique indexes are added to that plan.

**Cost.** The REFRESH of an ordered view sorts, and runs in full, as the replacement of an ordered table does.

**Test.** `materialized-views.sql` of `ScriptsAgreeWithPostgresTest`.
