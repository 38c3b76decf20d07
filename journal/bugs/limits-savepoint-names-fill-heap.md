# Savepoints with long names filled the coordinator's heap

**Scripts.** `limits-savepoint-names-fill-heap`

**How it showed.** 85 savepoints with names of 8 million letters killed a coordinator of 1 GB.

**Cause.** A transaction keeps up to 10,000 names, and names had no limit.

**Fix.** [A name may have 1,024 characters](limits-catalog-filled-by-names.md).

**Test.** `HostileClientTest.namesAreLimited`.
