# Trailing spaces counted in a CHAR(n)

**Scripts.** `sql-char-is-not-padded`

**Found by.** The review before the fixes began.

**How it showed.** `code = 'AB'` missed the row that was loaded as `'AB  '`.

**Cause.** CHAR(n) was VARCHAR(n).

**Fix.** A CHAR(n) is stored without trailing spaces, so joins, groups and layouts need no change. `PaddedText` trims what it is compared with, and
pads it for clients, patterns and `concat`.

**Test.** `char.sql` of `ScriptsAgreeWithPostgresTest`, which now also takes the type name `bpchar` for `text`, as it did `varchar`;
`SessionStatementsTest`.

**Cost.** `Field.padded` needs cluster version 5. Older columns cannot be told from VARCHAR(n).
