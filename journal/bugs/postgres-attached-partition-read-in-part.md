# `read_postgres` read a part of a partition that was attached meanwhile

**Found by.** A model that tested the feeds.

**How it showed.** Tasks that started after an ATTACH, or after a swap of schemas, read their pages of the new table, and earlier ones did not. The job succeeded.

**Cause.** Each task had the name resolved anew, and PostgreSQL does that in its newest catalog. The holder's lock stops neither change.

**Fix.** A table's readers keep to the partitions of the snapshot. Every reader proves, before its first row and after its last, that all it has locked is what the snapshot had, and fails with 55000 otherwise. See [the design](../postgres-source.md#one-moment).

**Cost.** Each task runs two queries of the source's catalogs. A view fails if a partition is attached under it before its task starts. A table with row policies is read by one task.

**Test.** `PostgresMomentTest`.
