# A replayed date read the view of a later date

**Found by.** `DatedNightsFuzzTest`, with the seed 16074.

**How it showed.** Each date replaced a view and then read it. After two mends, the first date was replayed on the query of the second, with the exit code 0.

**Cause.** A step that replaces a view has only the name put back. The record then kept the published query as that of the former state.

**Fix.** Such a write keeps the query that the record had for that state, or none. Then the step that made the view runs again.

**Test.** That seed, among `ONCE_FAILED`
