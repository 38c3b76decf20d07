# A snapshot of dbt lost a row that came back

**Found by.** A model that tested clients and connectors.

**How it showed.** With `hard_deletes`, a row that was missing for one run and returned unchanged stayed deleted. With the check strategy and `updated_at`, a corrected row was closed and not added.

**Cause.** The new version has the id of the closed one, so dbt's default MERGE matched it and inserted nothing.

**Fix.** An UPDATE closes versions and a plain INSERT adds the new ones, as with dbt-postgres.

**Cost.** A snapshot takes two jobs to merge, and not one.

**Test.** `DbtAdapterTest`, with `snapshots_have_their_sources_rows` in its `changes.py`.
