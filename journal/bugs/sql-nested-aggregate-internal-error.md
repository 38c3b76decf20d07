# An outer aggregate within another failed with XX000

**Scripts.** `sql-nested-aggregate-internal-error`

**Found by.** The review before the fixes began.

**How it showed.** The plan checker rejected the plan.

**Cause.** Nothing checked that an aggregate read another of its own query.

**Fix.** That is refused with 42803.

**Test.** `numeric.sql` of `ScriptsAgreeWithPostgresTest`.
