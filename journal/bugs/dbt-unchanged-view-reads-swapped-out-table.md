# A view of dbt went on reading a table that was swapped out

**Found by.** A model that tested clients and connectors.

**How it showed.** After a source had been swapped by renames, `dbt run` said UNCHANGED, and the view and all models above it kept the old table's rows. A column that was replaced by renames did the same.

**Cause.** A view follows renames and keeps its text. The mark that shows it to be unchanged had only names, so two inputs that traded theirs, or a function that took another's, looked as before.

**Fix.** The mark has the OID of each table, view and function that the query names, their columns, each table's layout version and the `search_path`. The layout version covers a column that is renamed and then gets its name back by a replacement of its table.

**Cost.** A view over a table that was computed in full is replaced, which keeps its dependents and stops no patch. A materialized view over one is replaced and not refreshed; it could not have been patched either.

**Test.** `DbtAdapterTest`, with `views_read_what_has_the_name_now` in its `changes.py`.
