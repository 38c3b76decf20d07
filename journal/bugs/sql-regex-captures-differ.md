# Regular expressions captured other text than PostgreSQL's

**Scripts.** `sql-regex-captures-differ`

**Found by.** The review before the fixes began.

**How it showed.** `substring('Mrs. Smith' FROM '^(Mr|Mrs).*')` was `Mr`.

**Cause.** Patterns went to RE2 almost as they were, and their groups and preferences were guessed from their text.

**Fix.** `RegexParser` reads PostgreSQL's syntax and refuses the rest. RE2 only finds the match. `RegexDissector` shortens it if the first quantifier
is lazy, and divides it among the groups by PostgreSQL's rule.

**Test.** `patterns.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** Finding groups is slower, and for a repeated group it can take time that grows with the square of the match's length. It can be cancelled.
