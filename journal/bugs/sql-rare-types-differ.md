# Three rare forms had another type than in PostgreSQL

**Scripts.** `sql-rare-types-differ`. [A hunt](sql-hunt.md) found them. Its three checks hold now, and it has been narrowed to what is left of the third, which is open.

**Found by.** [A hunt in SQL](sql-hunt.md).

**How it showed.** Grouping sets took `code` and `code::text` for one key. A parameter that was declared as TEXT ignored its trailing spaces against a CHAR(n).
`x::numeric` failed with 22003 for a stored 1e20.

**Cause and fix.**

- **Grouping sets** compared their keys as bound expressions, in which such a cast leaves no trace. So it was with `k` and `coalesce(k)` or `+k`, `n` and `n::numeric`, and `length` and `char_length`.
  Two keys with one value are now refused (0A000) if they differ in their types or in the functions that they name, unless they stand in the same sets. To keep them apart, a plan would need all of PostgreSQL's
  types and implicit casts: there `upper(code)` reads the key `code::text`.
- **Every declared text counted as a VARCHAR.** `ParameterValue.Text` now has PostgreSQL's rule. A parameter without a type that is compared with a CHAR(n) is described as `bpchar`,
  so that a driver which declares it as it was described gets the same answer. As in PostgreSQL, a padded value that is sent back as TEXT does not find its row.
- **`x::numeric` of a DOUBLE** had 20 places, and so 18 whole digits. If a column's statistics show larger values, the cast now gives up places that its smallest value does not need.

**Attempt.** That rule was built so that no cast which works can begin to fail. So it leaves out a column that also holds numbers below 1, and computed DOUBLEs, whose magnitude is only a guess.
The 15 digits of 1e-6 and those of 1e20 need 41 in one scale, and a DECIMAL has 38. These casts still fail with 22003, and never give another value.

**Test.** `char.sql` and `rare-forms.sql`, beside PostgreSQL, and `groupingSetsRefuseTwoKeysWithOneValue` and `parameterThatIsComparedWithCharIsDescribedAsOne` in `ScriptsAgreeWithPostgresTest`.

**Cost.** The catalog keeps a TEXT parameter's type as `TEXT,0,+0`, which an older coordinator still reads as TEXT. Grouping sets also refuse two spellings that PostgreSQL takes for one key, such as `trim(x)` and `btrim(x)`, if one query has both.

**Closed later** by [giving each value its own scale](../numeric-arithmetic.md). The script's cases are now in `numeric-digits.sql`, `ScriptsAgreeWithPostgresTest` and `asyncpg_client.py`.
