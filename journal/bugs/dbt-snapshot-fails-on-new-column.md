# A snapshot of dbt with `hard_deletes: new_record` failed on a new column

**Found by.** A model that tested the feeds.

**How it showed.** Once the source had got a column that is no text, every run failed.

**Cause.** dbt's staging query gives deleted rows an untyped NULL for a column that the snapshot lacks. In a WITH query that is a text, which the UNION cannot match with the column's type.

**Fix.** The adapter adds the source's new columns before it stages the rows.

**Cost.** Such a snapshot makes one more empty temporary table in each run.

**Test.** `DbtAdapterTest`, with `snapshots_have_their_sources_rows` in its `changes.py`.
