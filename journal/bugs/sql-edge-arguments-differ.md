# Four forms at the edge gave another value than PostgreSQL

**Scripts.** None. [A hunt](functions-hunt.md) found them.

**Found by.** [A hunt in functions](functions-hunt.md).

**How it showed, cause and fix.**

- **`make_timestamp`** wrote its fields into a text and read that. So it rounded half a microsecond up, took 60.5 seconds, and failed for every year BC. It now rounds as a DOUBLE does, and writes the era last.
- **`RANGE 'NaN' PRECEDING`** passed for an offset, since NaN is greater than 0. It fails with 22013.
- **`ORDER BY - -1`** sorted by a constant, since only one minus became part of a number. It means the first column.
- **`INSERT ... WITH w AS (...) VALUES`** converted each cell on its own, as a plain VALUES does. With a WITH it is a query, whose columns first get one type, so 6.5 beside a DOUBLE is stored as 6.

**Test.** `rare-forms.sql`, beside PostgreSQL.
