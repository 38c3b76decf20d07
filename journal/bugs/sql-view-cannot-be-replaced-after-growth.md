# CREATE OR REPLACE VIEW failed once the table had grown

**Scripts.** None; [a review](sql-last-review.md) found it.

**Found by.** [A review of the last fixes to SQL](sql-last-review.md).

**How it showed.** A view of `total * total` could not be replaced by the same text after a large total had been inserted: 42P16, "must remain column 2, of type DECIMAL(38,16)".

**Cause.** [A large product's scale depends on the statistics](sql-numeric-refusals-remain.md), and the catalog demands the types that the view was created with.

**Fix.** A DECIMAL column keeps its listed type if the new one has no scale of its own, or if the query's text is the same. Readers bind a view's text anew, so the listed type rounds nothing.

**Test.** `SchemasAndViewsTest.aViewCanBeReplacedAfterItsProductHasGivenUpPlaces`.
