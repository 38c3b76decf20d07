# `stowage sql` and `run` took the time zone of the client's machine

**Scripts.** None.

**Found by.** The review before the fixes began, as a lead.

**How it showed.** One night could give two answers on two machines.

**Cause.** The JDBC driver starts its session in the JVM's zone.

**Fix.** The command runs in UTC. A file that wants another zone says SET TIME ZONE.

**Test.** `CommandOutcomesTest.theTimeZoneOfTheClientsMachinePlaysNoPart`.

**Cost.** Scripts that relied on their machine's zone must set it.
