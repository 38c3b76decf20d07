# An incremental model of dbt failed for good once a text was widened

**Found by.** A model that tested clients and connectors.

**How it showed.** It failed if a view read it, or if it had a contract, although that allowed the new length. An array of texts did not widen either.

**Cause.** ALTER COLUMN TYPE is refused under a view. And dbt widens nothing under a contract, where our column has its query's type and the contract's length is a CHECK.

**Fix.** The adapter alters a clone and replaces the table by it, which copies no rows and keeps the views, layout and constraints. It widens under a contract too. Dropping the column with CASCADE, as dbt-postgres does, would have lost the column's keys and its place in the layout.

**Cost.** A table loses its second layouts when a column's type changes.

**Test.** `DbtAdapterTest`, with `texts_widen` in its `changes.py`.
