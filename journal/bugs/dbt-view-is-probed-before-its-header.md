# A view of dbt could not call a function of its header

**Found by.** A model that tested clients and connectors.

**How it showed.** A view or materialized view whose `sql_header` created a function that it called could never be built.

**Cause.** The adapter tried the query as a temporary view before it had sent the header.

**Fix.** The header is sent once, before that trial, and so also when the view is unchanged.

**Test.** `DbtAdapterTest`, with `a_header_comes_before_its_view` in its `changes.py`.
