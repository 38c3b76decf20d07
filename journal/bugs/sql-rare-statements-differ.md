# Three rare statements ended otherwise than in PostgreSQL

**Scripts.** `sql-rare-statements-differ`, which holds now and has become tests. None of its cases gave a wrong value.

**Found by.** [A review](sql-last-review.md) of the fixes to SQL.

**How it showed.** A view of `1.5` could not be replaced by one of `12.125` (42P16), as in the release before. Grouping sets refused `x` beside `x::float8` if the DOUBLE `x` held huge values.
`DROP TABLE IF EXISTS t, pg_type` dropped `t`, where PostgreSQL refuses the whole statement.

**Cause.** A constant's DECIMAL has just its digits, and a view's columns must keep their types. The [refusal of two keys with one value](sql-rare-types-differ.md) saw a type that the statistics had refined.
The catalog, which drops a list of tables, knows only the stored ones.

**Fix.** A view's DECIMAL column [keeps its listed type](sql-view-cannot-be-replaced-after-growth.md) whenever the new query has not written a scale for it. Keys are compared without what the statistics add.
Each name of `pg_catalog` in a list is checked as if it were dropped alone.

**Test.** `aViewOfAConstantCanBeReplacedByOneWithMoreDigits` and `aListOfTablesToDropIsRefusedForATableOfPgCatalog` in `SchemasAndViewsTest`, and `vast` in `rare-forms.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** The listings go on showing the precision and scale that the view was created with. Its rows and their description have the new ones.
