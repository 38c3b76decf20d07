# A parameter that was written to two columns was cut to the type of the first

**Scripts.** `sql-parameter-used-twice-is-cut`, which holds now and has become a test.

**Found by.** A tester of parameters and drivers. This round's rule that a parameter keeps its first type had caused it.

**How it showed.** `INSERT INTO scans (day, at) VALUES ($1, $1)` with `2024-03-10 17:45` stored midnight in `at`, and `007` for an INTEGER and a TEXT stored `7`.

**Cause.** PostgreSQL gives a parameter's first type only to the uses that it analyses afterwards. Those of one row or SET list are converted together, and it refuses them if their types differ (42P08).

**Fix.** Where a row, a SET list or the outputs of an INSERT's query read such a parameter as different types, each use reads the whole value, as in the release before.
Across rows, and after a cast or a WHERE, the first type still holds, as in PostgreSQL.

**Test.** `SessionStatementsTest.aParameterThatIsWrittenTwiceIsNotCutToOneOfItsColumns`, and the writes to `scans` in `prepared.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** `INSERT ... SELECT $1::date, $1` stores the whole value in the second column too, where PostgreSQL cuts it. The parameter is described with its first type, so a driver that
encodes values for that, as asyncpg does, sends only the date.
