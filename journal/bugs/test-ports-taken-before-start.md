# Tests gave their servers ports that anything could take first

**Scripts.** None.

**Found by.** CI, where `ClusterLifecycleTest.nodesStartedOneByOneMakeACluster` waited two minutes for a cluster that never answered.

**How it showed.** Only so: the nodes' logs were not kept. Sixty such starts on a busy machine all worked.

**Cause.** Likely, but not proved: the test asked the kernel for a free port, closed it, and started a JVM that bound it seconds later. Meanwhile any listener of the tests beside it could be given that port.
Five other places did the same, for MinIO, PostgreSQL, Spark and coordinators.

**Fix.** They all use `FreePortAllocator`, as `stowage up` does, whose ports lie below the kernel's. The test now fails at once, with the log, if a node has ended.

**Test.** `FreePortAllocatorTest`.
