# Two statements fail whose parameters decide their result's columns

**Scripts.** `sql-rare-parameters-fail`, which is open.

**Found by.** [A tester of the clients and connectors](clients-last-hunt.md).

**How it showed.** asyncpg gets 0A000 for `SELECT * FROM read_csv($1)`. Through JDBC, `power(n, ?)` of a DECIMAL ran six times in a transaction with the exponent 2, and then failed with 0A000 for 30.

**Cause.** asyncpg asks for a statement's columns before it sends the URL of the file that has them. And a power is a DOUBLE or a NUMERIC by its exponent, while JDBC keeps the description of its fifth run and does not prepare again within a transaction.

**Fix.** None was tried, for lack of time. The columns of a file cannot be known without its URL. One type for all exponents would either lose digits or refuse fractions. Both statements fail clearly, and neither gives a wrong value.

**Test.** The script.

**Closed later** by [giving each value its own scale](../numeric-arithmetic.md). The script's cases are now in `numeric-digits.sql`, `ScriptsAgreeWithPostgresTest` and `asyncpg_client.py`. That `read_csv($1)` cannot be described is a stated limit.
