# An incremental model of dbt in an unquoted schema failed its second run

**Found by.** A model that tested clients and connectors.

**How it showed.** With `quoting: {schema: false}` and capitals in the schema, it failed as "already exists".

**Cause.** The adapter looked names up in the catalogs as they were spelled, although SQL had folded them.

**Fix.** One macro gives a name as it is stored, for the lists of relations, grants and a view's inputs. An index's name, which is created with quotes, is dropped with them too.

**Test.** `DbtAdapterTest`, with `unquoted_names_are_folded` in its `changes.py`.
