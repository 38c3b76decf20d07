# COPY kept a backslash at the very end of its input, and told a missing schema for a missing table

**Scripts.** None; both were leads, and were compared with PostgreSQL by hand.

**Found by.** [A hunt in sessions, keys and transactions](outcome-hunt.md), which followed earlier leads.

**How it showed.** Text input that ended in `a\` without a line feed stored `a\`, where PostgreSQL stores `a`. `COPY nowhere.t FROM STDIN` and `TO STDOUT` gave 42P01, where it gives 3F000.

**Cause.** The tokenizer kept a backslash that had nothing to escape. COPY was counted among the statements that only change rows, which do not ask for the schema.

**Fix.** The backslash is dropped, and a COPY of a named table asks for its schema if that table is missing. `COPY (query)` still gives 42P01, as it does there.

**Test.** `CopyStatementTest`: `aBackslashAtTheVeryEndIsDroppedAsInPostgres` and `aMissingSchemaIsToldFromAMissingTableAsInPostgres`.
