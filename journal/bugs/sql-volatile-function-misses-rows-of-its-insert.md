# A VOLATILE function gave all rows of an INSERT one id

**Found by.** A model that tested the core.

**How it showed.** `INSERT INTO t VALUES (next_id()), (next_id())`, where the function reads `max(id) + 1`, stored one id twice, or with DO NOTHING dropped a row.

**Cause.** A call is replaced by its body, which reads the statement's snapshot. In PostgreSQL a VOLATILE function sees the rows that its statement has written so far.

**Fix.** `VolatileReads` notes the tables that are read within such calls, and a write to one of them is refused unless it inserts one row. PostgreSQL's result would need rows to be written one by one.

**Test.** `VolatileFunctionsTest`. Its `soIsOneToATableWithoutAKey` has the table in which the ids were repeated in silence.

**Cost.** A job whose function was left VOLATILE, and was meant to read the earlier rows, is refused until it is declared STABLE. Nothing in its text tells the two meanings apart.
