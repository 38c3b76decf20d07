# What an independent review of these fixes tried and found

**Attacked on a real cluster.** The catalog's limits, with many large statements at once, with grants on long names, and with large answers. The clock of
planning, with 15 large statements, such as 25 joined tables, 1,000 columns in a MERGE and 90,000 values in a list, before and after the fixes, and with
an INSERT of 120,000 rows. None of those was refused.

**Only read.** The places for lookups, and the permit for large reads of system tables. The limits on HTTP and on a session's memory were not reviewed,
and the plans of TPC-H were not compared.

**HTTP and sessions, attacked later** with a coordinator of 500 MB. It outlived 1,000 failed jobs of 250 KB, with and without keys, long settings, 3,200 abandoned
logins with large bodies, 400 prepared statements of 1,600 long columns, and 60 running queries of a table of 6 MB. It was killed by [unread
answers](limits-unread-http-answers.md), [prepared parameters](limits-prepared-parameters.md) and [cursors](limits-cursors-keep-their-tables.md), which are fixed.
Sessions that leave the result of a simple query unread [killed it too](limits-unread-results-keep-their-tables.md).

**Changed tests.** None is less strict, and no guarantee is weaker.

**Found and fixed.**
- [Grants on long names stopped the catalog for good](limits-grants-on-long-names.md).
- [Many large statements at once killed a majority of its members](limits-large-requests-at-once.md).
- [One query of large tables killed its leader](limits-large-answer-kills-catalog.md). So did [many at once](limits-large-answers-at-once.md).
- [Open transactions took its reserve](limits-open-transactions-take-reserve.md).

**Not attempted.** The catalog of 30,000 tables with bounds of their own is tested with one column each and no backup; with a backup, every
table that is replaced counts twice until the next.
