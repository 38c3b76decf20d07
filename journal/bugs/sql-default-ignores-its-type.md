# The type of a DEFAULT was ignored

**Scripts.** `sql-default-ignores-its-type`

**Found by.** The review before the fixes began.

**How it showed.** `numeric DEFAULT 1.5::int` stored 1.5.

**Cause.** `UntypedConstant` threw its casts away.

**Fix.** It keeps them, and is typed, cast and assigned like any constant. Bounds and subpartition values honour their casts too.

**Test.** `char.sql` of `ScriptsAgreeWithPostgresTest`.
