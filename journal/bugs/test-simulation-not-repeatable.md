# A simulated seed could take another course in another JVM

**Scripts.** None.

**Found by.** [A long run](../long-runs.md) of the simulation.

**How it showed.** Seeds 100408 and 103910 failed in a long run, and passed alone. Two fresh JVMs also disagreed at 9b87dbd5.
`SimulationTest` compares two runs in one JVM, so it did not notice, but its 30 seeds were not always the same 30 runs.

**Cause.** A coordinator starts its background jobs in the order of a `Map.of`, which the JDK varies from one JVM to the next. Only `copyOf` had a shim.

**Fix.** `CollectionShims` keeps the order of insertion for small `Map.of`s and `Set.of`s too, and for the collectors that make sets and maps.

**Test.** By hand: four JVMs gave the same traces for ten seeds. Before, four gave four different ones.
