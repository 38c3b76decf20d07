# The final audit

A model that wrote none of the system compared the promises and the tests with those of 9b87dbd5, from before the fixes, and the documents with the code.

## The promises
Every changed line of [guarantees.md](../docs/guarantees.md) and [security.md](../docs/security.md) was read. No promise was removed. Most changes add one, or take an exception away:
writes outside the cluster, the third copy's deadline, a catalog that has gone back in time, backups, relayed sessions and failed logins. These add an exception or a condition:

| Change | Verdict |
|---|---|
| A key also stands for its time zone, search path and tables, so a repeat with others gets 22023 | Not weaker. Such a repeat is another write, which [was acknowledged and dropped](bugs/outcome-key-drops-other-write.md). |
| A repeat that fails before it can be compared gets 40003 | Stronger. It [got a definite error](bugs/outcome-repeated-copy-told-failed.md), which was false. |
| A query fails if rows that were partly sent come out differently when they are computed again | Stronger. It [failed whenever such rows were lost](bugs/job-result-not-recomputed.md). |
| A link that loses every large packet counts as cut | Not weaker. It [stalled a job](bugs/job-link-drops-large-packets.md), which now goes round it. |
| Relays also serve hundreds of tasks | The bound on bytes is the same. |
| Planning's 3 s are processor time, and a statement without a plan by then is refused | The page had no such promise. It is less than 3 s by the wall clock: see [W10](weaker-promises.md). |
| "Its output may exist" remains where evidence was destroyed | Narrower than before, and [shown to be unavoidable](bugs/external-may-exist.md). Other breaches are open bugs. |
| A login can get 57P03 while its own address guesses passwords | The [cost of slowing guesses](bugs/access-password-guessing.md). Other addresses never wait. |
| "Not provided" had gained three ways to another user's data or rights | They break promises, so the page now lists them as open bugs, as the README did. Their entries' reasons were read, and no small fix was found. |

## The tests
Of the tests and benchmarks that existed then, 77 files lost lines, and each such change was read. So were the changes of the build and of the planted bugs, and the additions to the checkers.
No test was deleted or disabled, and none is retried. No seed changed, and no fault test's limit, timing or workload was eased. Most changes only follow a new signature. The others:

| Test | Change | Verdict |
|---|---|---|
| `CopyToLocationTest`, `IcebergWriteTest`, `TransactionsTest`, `SqlStatementExecutionTest`, `JobDependencyGraphTest`, `CatalogServerTest`, `TextCopyInputSplitterTest`, and the expected plans and values | They asserted a bug, such as "may exist", a key that splits a transaction, or statements that overtake each other | Each asserts the fixed behaviour in the same situation |
| `LayoutReuseTest`, `SecondLayoutClusterTest` | Statements are sent one by one | A message is one transaction now. As many commits race as before. |
| `TaskRecoveryTest` | A worker is killed, where one fetch failed | One failed fetch no longer loses a worker. The check is the same. |
| `SecondLayoutCatalogTest` | A report is dated after its holder's return | An earlier one is rightly ignored now. The check is the same. |
| `SimulatedSqlClient`, `SessionTestClient` | Errors are settled before they are judged | So does the gateway |
| `RollingUpgradeDriver` | Another statement needs the newest version, and an old coordinator is started on another SQL port | Its own is guarded. The same refusal is required. |
| `CoordinatorConnectionPool` | The first login may time out five times | **A longer wait**, but only before any job or fault, and [for a recorded reason](bugs/test-first-login-timed-out.md). It stays. |
| `bench hostile` | 15 kinds of episode, not 12 | Still 30 of each, and the test's nine episodes are of the same kinds |
| The SQL fuzzers and the references of expressions | More types, so a seed draws other queries. `bpchar` counts as `text`, as `varchar` did. A vanishing product is an error. | As strict |
| `CatalogInterpreterFuzzTest` | It left CHAR(n) out, for a bug that has since been fixed | **The exception was removed**, and 60 seeds passed |
| `simulation-member-trusts-disk` | Replaced by `catalog-member-trusts-disk` | The same bug, [caught by an aimed fault](catalog-faults.md) |

## The documents
About 180 statements from the documents, with their limits and error codes, and most commands were run on a cluster. Links, options, metrics, the columns of system tables and the names of classes and tests were checked by script.
That found [one bug](bugs/external-folder-named-incomplete.md), and a dozen stale sentences. Every missed target is still listed as missed. The measurements of speed were not repeated.
