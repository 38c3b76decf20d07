# A reader who was taken out of a dbt model's grants kept them

**Found by.** A model that tested clients and connectors.

**How it showed.** The reader went on reading a model that a role owned. So did PUBLIC, and every reader of a model whose `grants` had been removed altogether.

**Cause.** The adapter listed only the grants of which dbt's login was the grantor, from a table that leaves out PUBLIC. And dbt revokes nothing without a `grants` setting, since in PostgreSQL a table or view is new after each run.

**Fix.** Grants are listed from `system.grants`, whoever gave them. A table or view that is replaced in place is left with what a new one would get: its `grants` and the default privileges, which used to be revoked. An incremental model or materialized view without the setting keeps its grants, as in PostgreSQL.

**Cost.** A grant that was given by hand on a table or view model ends at its next run. Each such model takes two more queries.

**Test.** `DbtAdapterTest`, with `readers_lose_their_grants` in its `changes.py`.
