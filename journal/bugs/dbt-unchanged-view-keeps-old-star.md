# A view of dbt kept the former meaning of an inner `*`

**Found by.** A model that tested the feeds.

**How it showed.** After its table had got a column, a view with `select distinct *` in a WITH query still ignored it, and so did a materialized view.

**Cause.** The mark that shows a view to be unchanged covered only its text and its own columns. A view also fixes its inputs, their columns and its time zone when it is created.

**Fix.** The mark covers those too, and the `sql_header`. A view that has followed a renamed input is replaced as well.

**Cost.** Each view takes three more queries in a run. The first run after the upgrade replaces every view, so the tables that read them are computed in full once.

**Test.** `DbtAdapterTest`.
