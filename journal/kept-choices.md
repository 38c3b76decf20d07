# Keeping the search's choices

**In short.** A kept plan equals a fresh one, because estimates are rounded and the key is all that the search can see. It saves a quarter to a third of the optimizer's time.

## The problem
Planning was 30 to 55% of several short jobs, and most jobs recur with other literals. We guessed that the search was the cost. On a warm thread it is a third of planning, and a night's job is planned in 2 to 4 ms.
A coordinator that has planned only a few hundred jobs takes several times as long.

## Options
| Keep | Trouble |
|---|---|
| Finished plans, with new literals put in | Literals decide pruning, risks of error and which rules are valid. Views, zones and paths would each need a rule for staleness. |
| Choices, while estimates stay within some factor | The join order would depend on what a coordinator had planned before. The naive plan is defined by that order, so a job and its naive twin on two coordinators could differ. |
| **Choices, under a fingerprint of the memo, with rounded estimates** | Estimates lose up to 5%, and the memo and its proposals are still built for every job. |

Choices are positions in the rules' lists, and are followed in the new job's memo. Wrong ones could only give another valid plan. `KeptChoicesTest` compares kept with fresh plans while literals and sizes change, and at first found
a difference, which ended when the tables' bytes and the order of a join's inputs entered the fingerprint. `KeptPlansFuzzTest` does the same through a session, while views, time zones and search paths change.

## Measured
Processor time of one warm thread, with the tables' real statistics, in two passes. The night had new literals in each of 100 rounds.

| | Median job, with binding | Optimizer, all jobs | Searches spared |
|---|---|---|---|
| Night, fresh | 1.7, 2.0 ms | 68, 76 ms | |
| Night, kept | 1.4, 1.6 ms | 48, 48 ms | 84% |
| TPC-DS, fresh | 7.5, 6.5 ms | 850, 770 ms | |
| TPC-DS, kept | 5.9, 6.0 ms | 540, 558 ms | All |
| TPC-DS, fresh, for 3,000 workers | 13.7, 10.1 ms; at most 70 | 1,529, 1,218 ms | |

Before [the new rules](untuned-plans.md), TPC-DS took 719 and 642 ms for 174,000 alternatives. It now has 224,000, and the search lists each goal's alternatives once and not in every pass.
On a new coordinator of an overloaded machine, its third pass had a median `planning_ms` of 29, re-plans included, and at most 266.

Re-plans follow kept choices too. A job whose first plan ran into the clock makes no optional ones. The longest planning of `scripts/fuzz-sql 44003` was 1.9 and 2.0 s, with its re-plans, in a cold process.

With kept choices, 54% of the optimizer's time goes to the transformation rules. Applying only the chosen ones would save about 2 ms of a TPC-DS query, but the fingerprint would no longer cover what the others propose.
