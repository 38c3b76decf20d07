# A cast of a UUID to text failed after a join

**Scripts.** `sql-uuid-to-text-fails`

**Found by.** The review before the fixes began.

**How it showed.** XX000 with a `StringIndexOutOfBoundsException`.

**Cause.** A lookup table is built for all entries of a dictionary, also the empty ones under NULLs.

**Fix.** The cast gives an empty text for those, which no row uses.

**Test.** `char.sql` of `ScriptsAgreeWithPostgresTest`.
