# A batch's row counts followed other random values than its rows

**Found by.** A model that tested clients and transactions.

**How it showed.** An execution was told "INSERT 0 1" although its row was not stored.

**Cause.** The query that counts each execution's rows drew its own random values, and only the sums were compared.

**Fix.** A write with random values is gathered only if its counting query is the same under two different secrets. So a random value that is only stored, such as a UUID's default, still allows it. Deciding after the write, when the counts are not evident, would have favoured the draws in which all or none match.

**Test.** `GatheredWritesTest.executionsRunAloneIfRandomValuesDecideTheirCounts`

**Cost.** Such executions take a job each, as does an upsert whose key is a random UUID.
