# What a second independent review of SQL's values tried and found

**Attacked**, on a real cluster beside PostgreSQL 15, with about 300,000 values and statements:

- The scalar functions, operators and casts with edge values, as constants and over columns, in six time zones; random patterns of `to_char`, `to_date`, LIKE and regular expressions;
  the texts of numbers, dates, intervals, UUIDs and JSON; random chains of operators without brackets.
- Each type through aggregates, windows, grouping sets, set operations, subqueries, USING, views and writes. Random nested expressions after joins, under GROUP BY of their parts, and in the catalogs.
- Conditions with literals of other types on tables with hash, bucket and range partitions and with subpartitions, also after a change of zone.
- DEFAULT, ALTER TABLE, MERGE, COPY, PREPARE and the search path by hand, and parameters in text and binary through psycopg 3.

Most of these also ran on the release before, to find what is newly refused. Pruning, precedence, `to_char`, `to_date`, LIKE and UUID gave no wrong value, and nothing ended in XX000.

**Found and fixed.**

- [A DELETE of the wrong rows](sql-schema-of-column-ignored.md), which is older than the fixes.
- Caused by the fixes: [keys of GROUP BY](sql-grouping-key-not-recognized.md), [computed columns in intervals](sql-computed-column-refused-in-interval.md), [jsonb in a UNION](sql-union-changes-jsonb.md).
- Siblings: [USING of two integers](sql-using-keeps-narrow-integer.md), [quoted strings and units](sql-text-read-another-way.md), [fractions of intervals](sql-interval-fractions-differ.md).

**Found, and fixed later.** [Five rare forms](sql-rare-readings-differ.md).

So were [odd texts and casts](sql-odd-texts-differ.md), and the [forms that were newly refused](sql-sometimes-right-forms-refused.md). [The leads](sql-leads.md) have what else it met.

**Other values that were left**, without a script:

- What SQL leaves open: the order in `string_agg` without any ORDER BY, which of two equal INTERVALs `greatest` gives, and the zone in which a cursor's rows are shown after SET.
- Where PostgreSQL 15 is itself at fault: `right(s, -2147483648)`, `'1:00 1.5 days'`, and grouping sets of two aliases of one column or of constants.
- A jsonb that was stored was TEXT, [which has since been fixed](sql-stored-jsonb-is-text.md).
