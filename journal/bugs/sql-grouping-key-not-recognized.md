# A key of GROUP BY was not recognized in the select list, so a query was refused or its subtotals were NULL

**Scripts.** None. [The second review](sql-second-review.md) found it. The fixes to [dates](sql-month-of-dates-depends-on-zone.md), [intervals](sql-interval-days-become-hours.md)
and [jsonb](sql-jsonb-acts-as-text.md) had caused most of it.

**Found by.** [A second review of the fixes to SQL](sql-second-review.md).

**How it showed.** `SELECT date_trunc('month', day)::date ... GROUP BY date_trunc('month', day)` failed with 42803, and with `ROLLUP (date_trunc('month', day), day)` each month's
subtotal had NULL for its month. `j::jsonb -> 'a'` did the same under the key `j::jsonb`. Under grouping sets, an INTERVAL became an empty text if another key had the same days, and a
jsonb that was constant or repeated lost its trailing zeros.

**Cause.** Keys are matched after binding, and the binder had written a shorter form that no longer contained the key. The parts of a key that are not grouped by were kept once for all keys.

**Fix.** The cast of a truncated DATE is known as a part of its key. The shorter form of jsonb is made later, by `ExpressionSimplifier`. A repeated key is copied with all its parts, and a part
that two keys share comes from whichever a grouping set has.

**Test.** `untyped.sql` of `ScriptsAgreeWithPostgresTest`.
