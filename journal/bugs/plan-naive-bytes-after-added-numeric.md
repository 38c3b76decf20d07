# `naive_bytes` exceeded the naive plan's bytes after ADD COLUMN

**Found by.** A model that checked the promises under load.

**How it showed.** After `ADD COLUMN x numeric DEFAULT 1e80`, a job reported 344,700 where its naive plan moved 296,700.

**Cause.** The catalog has no vectors, and guesses the size of a long NUMERIC from its digits. The bounds took that guess for a count.

**Fix.** `Table.hasExactBytes` says which statistics are counts, for the lower and the upper bound. Marking the statistics when the column is added would have missed the tables of earlier versions.

**Test.** `NaiveBytesFuzzTest` adds 21 kinds of column, changes the table, and compares with real naive runs.
