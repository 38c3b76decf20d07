# A stored join was lost when a key changed its scale

**Scripts.** `layout-stored-join-lost-to-wider-key`

**Found by.** A model that tested plans and layouts.

**How it showed.** After a key went from NUMERIC(12, 0) to NUMERIC, REFRESH LAYOUT failed.

**Cause.** Stored joins wanted keys of one scale, which no join needs.

**Fix.** They compare `DataType.keyType`, as joins do. Keys of different types were already both stored.

**Test.** `PlainNumericTablesTest`. `RandomStoredJoins` now pairs NUMERICs of any scales.
