# Under the search path `pg_temp, public`, a missing table counted as a temporary one

**Scripts.** `outcome-api-path-refuses-missing-table`

**Found by.** A review of [the fix for temporary tables over HTTP](outcome-api-changes-text.md).

**How it showed.** Over HTTP, DROP TABLE IF EXISTS got 0A000, and the repeat of a keyed DROP got 40003 every time. Over SQL that repeat got 22023.

**Cause.** A name that was found nowhere resolved to the schema where new tables go. The statement then looked like a write to a temporary table, which is tied to its session.

**Fix.** Such a name resolves to the first schema of the path that is not the temporary one, as it does when the path leaves `pg_temp` out. New tables are temporary as before.
The coordinator works that out. Doing it in the catalog's reply made every missing table look like [one that had moved](job-moved-table-told-missing.md), and was undone.

**Test.** `SchemasAndViewsTest.aMissingTableIsNotTakenForATemporaryOneThoughNewOnesAre`.

**Cost.** One more read of the catalog for each statement under a path that begins with `pg_temp`.
