# Views of dbt under one view failed each other

**Found by.** A model that tested clients and connectors.

**How it showed.** After their source had got a column, all but one failed with 40001, and the view above them stayed dropped.

**Cause.** Each thread dropped its view with CASCADE inside its transaction, and so all dropped the same dependent.

**Fix.** A view that only gains columns is replaced, and drops nothing. Threads that must drop take turns, each until its transaction ends, as PostgreSQL's locks would make them. Running a model again after 40001 would have repeated its hooks. Two dbt processes can still conflict.

**Cost.** A model that drops its relation keeps others that must drop waiting until it commits.

**Test.** `DbtAdapterTest`, with `views_under_one_view_take_turns` in its `changes.py`.
