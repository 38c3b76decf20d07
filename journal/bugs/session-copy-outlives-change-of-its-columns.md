# A COPY outlived a change of its columns

**Scripts.** `session-copy-outlives-change-of-its-columns`

**Found by.** A model that tested clients.

**How it showed.** Its rows missed the USING of a conversion from TEXT to jsonb, or landed in columns that had swapped names.

**Cause.** Only the way in which values are held was compared, and identities only without a list.

**Fix.** The kinds of the types are compared, and a listed column must not have been renamed.

**Test.** `ColumnsChangedDuringWriteTest`
