# Some spellings were read in another way than PostgreSQL reads them

**Scripts.** None. [The second review](sql-second-review.md) found them.

**Found by.** [A second review of the fixes to SQL](sql-second-review.md).

**How it showed.**

| Written | Gave | PostgreSQL, and now |
|---|---|---|
| `'90'::interval minute` | 90 seconds, named `minute` | 90 minutes; refused here |
| `SELECT t + INTERVAL '3' days` | Three days later | Three seconds later, named `days`; refused here, unless an alias follows |
| `char 'abc'` | `a` | `abc` |
| `substring('abcdef', '2', '3')` | `bcd` | A SIMILAR TO pattern and its escape; refused here |
| `'\x41'::bytea \|\| 'a' \|\| t`, `'a' \|\| 'b' \|\| bytes` | All bytes or all text | Read from the left |
| `INTERVAL '1 day' + '20240101'` | A timestamp | An interval. `+ '1 day'` was an error. |
| `age` and `date_bin` of quoted strings and DATEs, `to_char(day, 'HH24')` | The offset was dropped, or a skipped midnight shown | They are TIMESTAMPTZs |
| `'1' IN ('01', 2)`, and lists with a DOUBLE or a TIMESTAMPTZ | Each pair had its own type | The constants have one |
| `nullif('{"w":9}', j)` of jsonb | The text as written | A jsonb |
| `'2024-07-01-05'`, `'10:00+12345'`, `BC AD` | A guess at an offset or an era | An error |
| `COPY (DELIMITER 'n')` in the text format | Output that cannot be read back | An error |

**Cause.** The grammar had no unit in a cast, and the rules that choose a type for a quoted string were simpler than PostgreSQL's.

**Fix.** Each rule is PostgreSQL's, or the form is refused with 0A000 and advice.

**Test.** `untyped.sql` of `ScriptsAgreeWithPostgresTest`; `errors.txt`; `StatementParserTest`.
