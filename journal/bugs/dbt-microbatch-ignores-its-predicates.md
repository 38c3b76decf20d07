# A microbatch of dbt deleted rows that its predicates protected

**Found by.** A model that tested clients and connectors.

**How it showed.** A batch for one depot deleted the other depots' rows of its day.

**Cause.** The strategy ignored `incremental_predicates`. It also ignored `unique_key`, so a row whose time had moved to another period was stored twice, where dbt-postgres merges it.

**Fix.** A batch deletes the rows of its period and those with its keys, and both only under the predicates. A predicate that names `DBT_INTERNAL_SOURCE` is an error, as with `delete+insert`.

**Cost.** A batch with a `unique_key` sends a second DELETE.

**Test.** `DbtAdapterTest`, with `a_batch_obeys_its_predicates_and_its_key` in its `changes.py`.
