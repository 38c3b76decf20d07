# A dbt microbatch deleted rows of the neighbouring day

**Found by.** A model that tested the feeds.

**How it showed.** In a session in Berlin, a batch by a TIMESTAMP or a DATE lost rows of one day, and had some of its own twice.

**Cause.** dbt selects a batch's rows by constants without a type, whose offset such a column ignores. The adapter's DELETE cast them to TIMESTAMPTZ, and so read the column in the session's zone.

**Fix.** The DELETE has the same constants as dbt's filter.

**Test.** `DbtAdapterTest`, with all three types in New York and Berlin.
