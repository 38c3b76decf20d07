# A job of 24 joins on 500 columns got no plan

**Scripts.** `limits-wide-joins-get-no-plan`

**Found by.** A model that tested plans and limits.

**How it showed.** It was refused with 54001 after 3 s of planning.

**Cause.** Equal columns were merged one key at a time, each by a pass over all classes. Finding the partner of a key took a pass over all classes for every other key, and estimates looked each member of each class up again for every set of tables.

**Fix.** Classes are merged through an index, and the other two are computed once. The search for needless keys, which took a closure for each, stops once 32 have proved needed. The first plan that the search finds took 5.9 s of a cold JVM, and takes 1.5 s. Wider joins can still be refused.
At a load of 60 the job was still refused, seven times of seven, since a busy machine makes each step dearer. A third of the time went into finding a column's class, which now has an index, and the distinct values of keys are no longer computed within a sort.
The script then held three times of three at a load of over 90. The limit is still one of time, so a slow enough machine refuses it.

**Test.** `WideJoinPlanningTest` counts the calls of the optimizer's methods, on a copy of its classes. Neither allocated bytes nor the looks for a cancellation told the builds apart.
It joins a WITH query, and so found a step that was still cubic: `JoinCoPartitioning.keyFor` looked a class up for every key. It now looks one up.

| Millions of calls | 50 keys | 500 keys |
|---|---|---|
| Before the first fix | 40 | 3,599 |
| After it | 7 | 3,130 |
| After the second | 7 | 225 |
