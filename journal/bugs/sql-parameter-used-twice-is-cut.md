# A parameter that was written to two columns was cut to the type of the first

**Scripts.** `sql-parameter-used-twice-is-cut`, which holds now and has become a test.

**Found by.** A tester of parameters and drivers. This round's rule that a parameter keeps its first type had caused it.

**How it showed.** `INSERT INTO scans (day, at) VALUES ($1, $1)` with `2024-03-10 17:45` stored midnight in `at`, and `007` for an INTEGER and a TEXT stored `7`.

**Cause.** PostgreSQL gives a parameter's first type only to the uses that it analyses afterwards. Those of one row or SET list are converted together, and it refuses them if their types differ (42P08).

**Fix.** Where a row, a SET list or the outputs of an INSERT's query read such a parameter as different types, each use reads the whole value, as in the release before.
Across rows, and after a cast or a WHERE, the first type still holds, as in PostgreSQL.

**Test.** `SessionStatementsTest.aParameterThatIsWrittenTwiceIsNotCutToOneOfItsColumns`, and the writes to `scans` in `prepared.sql` of `ScriptsAgreeWithPostgresTest`.

**Follow-up.** A review of this fix found two leftovers, whose scripts hold now. In `sql-insert-select-ignores-parameters-cast`, `INSERT ... SELECT $1::timestamptz, $1` read the text anew although the cast had
settled it; an output now keeps the type of an earlier use (`cast_first` in `prepared.sql`). In `sql-asyncpg-parameter-used-twice-is-cut`, the parameter was described as a DATE, so the driver sent no time;
it is now described as a TEXT, unless its first type is an integer (`WrittenParameterTest`).

**Cost.** A driver that encodes values for their described types, as asyncpg does, takes only a string for such a parameter.
