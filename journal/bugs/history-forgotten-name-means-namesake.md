# AS OF a time read a namesake of a table that the catalog had forgotten

**Found by.** A model that tested backups and history, from the code. The model that fixed it found the third case.

**How it showed.** The rows came from a later schema on the path, if the first table's history had ended before version 7, or 20,000 names ago, or while an earlier table of its name was still kept.

**Cause.** A name without a record counted as never used, and a name that still had any entry got no record.

**Fix.** `ForgottenNames` also has the time before which any name may have been used. A read of such a time skips no schema, and so fails with 42P01. The upgrade sets that time only if version 6 had ended some version.

**Cost.** For a time before the upgrade, a table that is not in the path's first schema needs its schema written.

**Test.** `ForgottenNamesTest`, `ClusterVersionTest.aTimeBeforeTheUpgradeSkipsNoSchemaIfVersion6HasForgottenATable`, and `TableHistoryTest.aPointMeansNoNamesakeOfAPurgedTableWhosePredecessorIsKept`.
