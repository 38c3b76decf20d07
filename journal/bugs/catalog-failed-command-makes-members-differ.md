# After a command had thrown, a restarted member differed from the others

**Found by.** A model that reviewed the design. No statement is known that triggers it.

**How it showed.** A test had a commit throw just after it had published its table. With the next commit, a member that had loaded a snapshot got another state than one that had kept running.

**Cause.** The history, the record of nights, the grants and the workspaces keep some state for the length of one command, which no snapshot has. After an exception, running members charged it to the next job that ended.

**Fix.** From cluster version 9, `CatalogState.apply` settles that state when a command throws, or else discards it. Rebuilding the whole state from an image would also mend indexes that a command has left half changed. But it takes seconds in a large catalog, and a client that repeats such a command would stop all others.

**Test.** `FailedCommandTest`.

**Cost.** None. What the command had changed before it threw stays changed, and running members still do not compare their states.
