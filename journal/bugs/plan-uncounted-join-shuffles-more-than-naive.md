# A join that was wrongly expected to be huge shuffled more than the naive plan
The guard let a transformed plan run on without a proof if the plain plan was expected to join a billion pairs, since that could take hours. Where the pairs could not be counted, a wrong estimate broke the byte bound.

The exception is gone, now that the plain plan [folds such joins](../folded-joins.md). `TransformedPlanGuardTest.pairsThatCannotBeCountedEarnNothing` shows it.
The cost is that a join which neither folds nor can be proven within the bound now runs as written.
