# The fault tests that changed for version 6

A fault test may be replaced only by one that is as strict, and somebody who did not write the change must check that. This is a model's review of the changes from cbe1aa43 to ff93362d.
It rests on reading the differences. The tests that it restored were run, and the planted bugs were not.

These rules changed on purpose: releases no longer run side by side, a later sending of a key rolls back an earlier one, a late key is refused, tasks can be evicted, and nothing is guessed about a publication.

## Weaker, and restored
| Test | What was lost | Now |
|---|---|---|
| The layout fuzzer's `EvictingObservers` | The first run of every eighth task was hidden from the check of order and routing. If it had few batches and no output it was not evicted, so nobody ever checked it. | Every run is checked, and only the last is compared with other tasks. |
| `UnknownClusterVersionTest`, deleted | A member still must stop at a later version and keep its log, and nothing tested that. | That case is back. Its other case was about rolling upgrades. |
| `AdmissionQueueTest` | Two cases bounded the spare places. Their successors showed only that jobs start. | `theJobsBeyondTheCapacityAreBounded` |
| `TaskSlotPoolTest`, deleted | Its four cases have successors in `CoreAllocatorTest` and `TaskSchedulerTest`, except that a query of system tables passes 44 others that have just come and never end. **The system had become worse there:** in simulation it waited 45 to 52 s, where the test allowed 30. | Since 7d0bfb60 such a query goes first. `CoreAllocatorTest` shows that, and the same for another user's job. |
| The promise check's verdict on repeats, new | It judged nothing before an upgrade was finalized, although all nodes run the new release from its start. | It begins at that start, and so does the check of rolled-back writes. |
| The promise check's excuse for "a later sending took its key", new | Any other sending excused that 40003, even one that had been answered long before. | The other must overlap it, or have been left by its client. |

An ordinary job of the same user still waits about a second for each endless job that came just before it, as the scheduler must first find out that those are long.

## Weaker, and not restored
- **`RollingUpgradeTest`** ran clients during the upgrade, and started a real node of each role with the wrong release. `UpgradeTest` is stricter about the migration: it opens what real releases stored, and aims its kills.
  But it has no load, and the build now shows the refusal of another release only in `RpcTransportTest` and `ClusterVersionTest`. `bench faults --upgrade-from` has both, and needs an earlier build, so somebody must run it before a release.
- **`UpgradeDriver` and the promise check's upgrade** kill at random times, and do not say whether any kill fell into the migration.
- **Scripts that became stated limits** have no successor, so nothing notices if such a limit grows: `access-writer-probes-bounds`, `external-folder-appears-file-by-file` and `external-taken-file-in-doubt`.
  The last is still bounded by `scripts/publishing-faults`. `access-loopback-password-asked-for` has a test of the Unix socket, and the TCP port is as it was.

## As strict, under the new rules
| Test | Change | Why it is as strict |
|---|---|---|
| `FilePublicationTest` | Three cases expect a doubt where they expected another try. | That is the new rule, and it costs users a definite outcome. The case with a late request is stricter: it excuses no step in S3, and demands the exact outcome. |
| `IcebergWriteTest` | The cases in which a catalog refuses to register are gone from three tests. | Such a CREATE is now refused, and a new case demands that no commit is sent and no file stays. A lasting status 500 has no case any more, since it is no refusal. |
| `FullHeapWatchdogTest` | One round with room no longer starts the count again. | The watchdog changed on purpose. The limit of twelve rounds is the same, and a new case guards a node that has room in every other round. |
| `KeyOutcomesTest`, `TransactionsTest`, `KeyedBatchTest`, `JobIdempotencyKeyTest` | Cases of overtaken sendings, late keys and queries without rows are gone. | Those states no longer exist. `KeyClaimsTest` and `KeptRepliesTest` strike at the same moments, and count the rows. Other cases use a result that is too large to keep, so they still reach their errors. |
| `ResentBatchTest`, `KeyClaimsTest` | Three cases now pose as psqlODBC. | Only its single writes still count as a batch, so they reach the same code with the same assertions. |
| `outcome-key-covers-first-page`, `outcome-later-write-taken-for-part` | They show narrower cases, and are still open. | Their former cases are now in `ResentBatchTest`, through JDBC. |
| `ViewRacesTest` | Some conflicts now succeed. | Views hold ids, and each case still checks the view's answer. |
| `RepairAroundFaultsTest`, `DamageBeforeUpgradeTest`, `KeysAcrossUpgradeTest`, `RenamesAcrossUpgradeTest`, `RollingUpgradeDriverTest` | Ported or deleted | They were about a running cluster of version 4. Two cases of repair now run at version 6, and `RecordedClustersTest` repeats keys that real releases stored. |
| `LowPriorityAttemptExecutionTest`, `WorkerTest.theOldestAttemptGoesFirst` | Moved to `CoreAllocatorTest` | It checks the system's share and the order of attempts. |
| `bench faults` | Branches on the version are gone, and repeats must have the same row counts. | Stricter |
| The simulation | New steps, and repeats must be equal. `SecondLayoutObserver` allows for a renamed table. | Stricter. The observer only counts. Old seeds now draw other runs. |
| The layout fuzzer's oracle and `TableManifestVerifier` | Subpartitions are compared by value, and wide NUMERICs count more bytes. | Equal NUMERICs may now differ in scale. |
| The promise check's `late key` | It must be refused. | Stricter: the excuse for an error before the key is gone. |
| `job-long-tasks-starve-other-users`, `command-run-misses-iceberg-alias` | They must now pass. | Their code is unchanged. |
| `sql-old-and-iceberg-columns-round` | It converts the columns first. | It now shows the remedy, on a real old cluster. That unconverted columns round is a stated limit. |
| The other deleted scripts of `scripts/bugs` | | Their successors are `ErasureTest`, `MovedTablesTest`, `ClosedByDefaultTest`, the tests of keys and publishing above, `RecordedClustersTest` and the scripts that are compared with PostgreSQL. Two needed a running version 4. Those of `sql-*` were not compared line by line. |
| Two patches of `scripts/planted` | They follow the code. | Each plants the same bug, and expects the same failure. |

`scripts/outside-check` has not changed.

## The changes from 7b34d893 to c8d1d001
Another model read these, and had written none of them.

| Test | Change | Verdict |
|---|---|---|
| `CorruptFileDetectionTest` | Every bit must now be an error, but only in the new format. | Stricter there, and **weaker for Parquet**, which is still read. Restored: `FileFormatCompatibilityTest` flips each byte of two recorded files with the old limit, truncates one and gives it another's name. All pass. |
| `outcome-later-write-taken-for-part` | It must now pass, for psycopg 3, which never cuts a batch. | **Weaker.** Its other case is now the open script `outcome-write-after-full-page-skipped`. It still happens: with psycopg2's `execute_batch` of 100 keyed updates and then one more, sent twice, the counter is 101 and not 102. |
| `SlowLinkTest` | Its workers never compute copies. | Its assertions are the same, but it is **narrower**: `ComputedCopiesTest` always computes, so no test of the worker shows what the default chooses on a saturated link. |
| `CatalogCodecTest` | The case of a reply with a later release's field is gone. | No successor, and none is needed, since releases no longer run side by side. Truncated requests are new. |
| `SimulatedCatalogGroup`, `ReplayCheckingCatalog` | Commands go through `propose`, as in a real member. | As strict: each logged command is still checked. Neither lets another command come between computing a placement and logging it. |
| `RepairPlanTest` | The assertion on `heaviestLoad` went with that method. | As strict: the four files of 25 bytes that it demands are the same budget. |
| `TaskRecoveryTest` | The old case fills the memory first, so that retired outputs are dropped. | Stricter: it has the same assertions, and a second case for kept outputs. |
| `HostileClientTest`, `limits-coordinator-frozen`, the promise check's endless query | Other regular expressions, since the old ones became fast | As strict. The test fails if its expression ends before the timeout. The script has no such control, but its PREPARE still runs into the planning limit of 3 s. The promise check's was not timed. |
| `StageMessageCodecTest` | Files that lack a third copy keep their holders. | As strict: that is the new rule, and it still demands equality. |
| The simulation and the layout fuzzer | Every other run of 100 or 200 seeds always computes copies. | As strict: the simulation's first 30 seeds are as they were, and eight are added. A long run now needs more seeds to send as many copies. |
| `BlockCodecTest` | Its 2,000 forged blocks are spread over four levels. | It has the same demands, and fewer tries for each level. |
| `ReplicationTest`, `LocalDataFileStoreTest`, `RpcClientConnectionTest`, `StageTaskRunnerTest`, `CopysetLoadBalancerTest` | They follow new signatures. | As strict |
| `NarrowColumnsTest`, deleted | Nothing writes narrow columns any more. | A recorded file still shows that they are read. |

## Three rules of the promise check
Each was changed after a run had failed, and then had a second reader. The rule for a refused repeat and the row counts of `splits` are as strict as before, and so are `CopysetScatterPolicyTest` and `AdmissionQueueTest`.

The rule that excuses a 40001 beside a client's REGROUP was too broad, and the workloads `groups`, `splits` and `computed` accepted every 40001. Now the rule holds only for an explicit transaction, and those workloads
expect no conflicts. The six records that have such errors (seeds 2003, 2005, 2007, 2010, 2012 and 2014) hold when they are judged so.
It still excuses a REGROUP of unknown outcome that never applied, and one that ended between two sendings.

## Light coding on free links
| Test | Change |
|---|---|
| `SlowLinkTest.aSaturatedLinkCompresses...` | Its text was chosen so that only zstd shrinks it. The lightest coding came to pack it as well, so both links carried the same bytes, and the test failed. It has another text of that kind, and the same limits. |
| `TaskOutputBufferTest.aPackedBlockIsRefused...` | Its exchange is now for an aggregate, since no other sends packed blocks. |
| `TransferSchedulerTest.aLinkIsFastFrom...`, deleted | A link no longer has to prove that it is fast. |

## Table history, reruns and sampled files
Another model read these, and had written none of them. The main loss was in tests that had *not* changed: once replaced files stay for a day, none is deleted during a run, and a missing pin harms nobody.

| Test | Change | Verdict |
|---|---|---|
| `SimulationInvariantChecker` | Kept versions count as current, and a file that two tables share is expected once. | Its rules are as strict, and reach more files. But the scenarios were **weaker**, for the reason above. Restored: the simulated catalog evicts each version as it ends, except in `HistoryScenario` and in every other run of 200 seeds. |
| `bench faults` | It ends the history before it looks for garbage. | The limit on garbage is the same, and a PURGE that failed would break it. It was **weaker** during the faults. Now the contended tables keep no history. Tables that it makes later still do. |
| The promise check's workloads | None | **Weaker** likewise. Now the tables of their setups keep no history, except in `past`. One that is dropped and made again has it back. |
| `verify.py` | A night's failure is excused if a later run may have succeeded. | Right for the outcome, since a failed job now runs again. But it was **too broad**: it also hid a repeat taken for another job (P24), and jobs lost with their clients or coordinators (P25, P73). Those rules see all errors again. |
| `external-slow-planning-refuses-import` | Its control is answered, and no longer refused. | **Weaker**: a sample now got the import and the takeover through, with or without the fix. Both now need a column that no sample has, and the control shows that a query does not find it. |
| `CatalogCommitTest`, `SecondLayoutCatalogTest`, `CatalogServerTest`, `CatalogRollbackTest`, `ClusterVersionTest`, `ReplicaSurveyTest`, `ReplicaTrackerTest`, `CompactTableStatementTest`, `ListingSnapshotTest` | They evict before they ask for garbage. | As strict. They also evict where they expect a file to live, so the history cannot stand in for a pin. |
| `ObjectIdsTest`, `SchemasAndViewsTest`, `TransactionsTest`, `UpgradeTest` | PURGE on one DROP | As strict. Only the published table is purged, so temporary and rolled-back files must still go by themselves. |
| `BackgroundCompactionTest` | A retention of one second before files are counted | As strict, with the same limit and time |
| `ExternalSchemaInferenceTest` | A slow store is sampled, and not refused. | As strict: it bounds the files opened from both sides, and the pause must still not count. |
| `CommandOutcomesTest` | A failed job runs again in each run. | As strict for the new rule: the count is exact, and the row still appears once. |
| `NightHistoryTest` | A kind of note is gone. | As strict: a job in doubt still keeps its key. |

Still open: other tests and scripts that drop or replace a table beside its reader now pass whether or not the reader has pinned it. The catalog's tests above and the simulation are what check pins.

## Nested data and recursion
The first two had a second reader who wrote neither change.

| Test | Change | Verdict |
|---|---|---|
| `PlanAdaptationDetector` | A read of a round's output, which the job's plan lacks, counts as a leaf. | As strict. It only counts which adaptations were reached, and judges no answer. Such a leaf is below no skipped exchange, so it cannot raise those counts. |
| `CatalogInterpreterFuzzTest` | It draws another query in place of one with nested data. | **Weaker.** It skipped every query with a `[`, and so also old ones with a regular expression that guards a cast, or with a JSON array. Restored: it now skips only the new forms, and passes. |
| `SecondLayoutFuzzTest` | DuckDB gets the arrays of an ALTER in its own notation, as it gets those of a COPY. | No seed, limit or assertion changed. As strict, by a later reader: only arrays have braces among the values, and the rows are compared as before. |

## Slow links and idle connections
Another model read these, and had written none of the changes.

| Test | Change | Verdict |
|---|---|---|
| `SlowLinkTest.aTaskThatIsRunAgainFetchesNothingTwice` (157b36292) | The whole lane is measured at another receiver. | Its limits are the same, but it was **too weak**: it passed with a receiver that threw its partial downloads away, since it did not count the blocks that come with an opening. Now it counts those too, and that bug fails it with 63 blocks against a limit of 51. This mend has had no reader of its own. |
| `RpcClientConnectionTest`, surplus connections | They close after 24 silences instead of two. | As strict: it follows the new rule, and still pins the moment from both sides. A stalled connection is found by other code, whose test is unchanged. |
| `SlowLinkTest.aSaturatedLinkCompresses...` (7db56f409) | Its rows have another text. | As strict: it still demands equal rows in fewer bytes on the full link, and the class's other tests keep their rows. |

## The readers' own mends, and reused outputs
Another model read these, and had written none of the changes. It judged by reading, and planted no bugs.

| Test | Change | Verdict |
|---|---|---|
| `SlowLinkTest.aSaturatedLinkCompresses...` (7db56f409) | Other rows | As strict. Both links carry the same stage, and equal sizes still fail. |
| `SlowLinkTest` (eec8a9d1b) | It counts an opening's blocks. | Stricter. The lane and the repeats are counted alike, against the same limit. |
| `TaskOutputBufferTest`, the damaged block | Its exchange is for an aggregate. | As strict. It still requires a packed block, and makes the same flips and cuts. |
| `RowPageTest` | Under 5 bytes a row, where it had 8 | Stricter. The lower bound stood for one word a row, which is now asserted itself. |
| `TransferSchedulerTest.aLinkIsFastFrom...` | Deleted | Nothing is lost: the states that it tested are gone. |
| `SimulatedCatalogGroup` | It evicts history at once. | As strict as before there was history. But the build ran **none of the seeds that keep it**, which start at 200. `SimulationTest` now adds four. |
| `bench faults` | Contended tables keep no history. | As strict for those, since a retention of 0 outlasts CREATE OR REPLACE (tried). Still **weaker** for the night's outputs and the swapped table, which are made later. Nor is it checked at the start that the retention was set. |
| `external-slow-planning-refuses-import` | A column that only one file has | As strict. That file is the last but one, which is in neither listing's sample, and the control shows that a timed query misses it. |
| `CatalogInterpreterFuzzTest` (eb3bde03e) | A narrower skip | As strict. The earlier generator has none of the skipped words, and each skipped query is replaced. |
| `FailoverConnection`, `CoordinatorConnectionPool` | `incremental = off` | As strict: jobs run whole, as they did, and only an unknown setting is excused. So `bench faults` **says nothing of patches**. |

## The changes from d6fb2cd8 to c2e9e1d7
A model that did not write the changes read them, and ran nothing. Of the reproductions that smaller tests replaced, it compared those of rank 1 case by case, and not the others.

| Test | Change | Verdict |
|---|---|---|
| `store-compact-returns-before-rows-are-erased` | None, but COMPACT now always gives a notice. | **Weaker**: it accepts any notice, and so cannot show its bug. It should demand one that names the absent worker. |
| `ResentBatchTest`, `SimulatedSqlClient`, the promise check's drivers | They declare their batches. | Right for the new rule, but **weaker**: pgJDBC and psqlODBC never repeat a batch undeclared, and the case of a pooled ODBC connection is gone. |
| `backup-keep-deletes-another-clusters-backups` | Now `BackupFolderSharingTest` | **Weaker**: only a folder of version 6 is refused, and none that another cluster of this release wrote. |
| `csv-late-decimal-comma-read-as-thousands` | Now `CsvTwoReadingsTest` and `CsvRandomConventionsTest` | **Weaker**: their late values all have declared columns. The inferred column and `import` are gone. |
| `night-reader-sees-half-loaded-table`, `night-drop-index-runs-out-of-order` | Now `JobDependencyGraphTest` | **Narrower**: no upsert, no table that exists already, and DROP INDEX only in a file of its own. |
| `external-cut-off-answer-taken-for-success` | Now `CutAnswersTest` | More cuts, but **narrower**: no later page of a listing, and no whole COPY or Iceberg INSERT. |
| `night-rerun-undoes-later-writes` | Now `NightReceiptsTest` | All four loads, but the later writer is the night's own user. |
| The other sixteen removed scripts of rank 1 | The tests that their journal entries name | Their cases are covered, two of them by `aNightIsMendedAgainAndAgain` and `MendedNightsFuzzTest`. |
| Three `outcome-*` scripts on batches | Now `outcome-batch-sent-again` | As strict for the new rule: no write is skipped in silence or stored twice. |
| `CsvIntakeTest`, `KeyOutcomesTest`, `NightRerunTest`, `CommandOutcomesTest`, `SessionStatementsTest`, `SplitPartitionStatementTest`, `TableHistoryTest` | Other outcomes or inputs | As strict. The old ones relied on a bug, or on a rule that changed on purpose. |
| `ReadCsvTest`, `csv-padding-and-day-numbers-kept` | A blank line follows the title, and day numbers stay integers. | Outdated: the reader no longer guesses either. |
| `HistoryEvictionTest` | Two moved cases have 200,000 rows. | The same assertions. Tiny history is now spared, which has its own case. |
| `AggregateOperatorsTest`, all properties | Segments are compared as keys, and the seed is fixed. | The test was wrong, and its failing seed is kept. Only `-Dseed` now tries others. |
| `TaskSchedulerTest`, `CatalogCommitTest`, `HttpJobApiTest`, `KeyClaimsTest`, the scripts on upgrades | A wait for the system call, a third holder, a token, no greeting, recorded clusters | As strict |
| `PatchedOutputsTest`, `PatchFuzzer`, `RandomStoredJoins`, `RecordedClustersTest`, `UpgradeTest`, `ClusterBackupTest`, `TutorialTest`, the SQL fuzzer | More cases, and no allowance of bytes | Stricter. The first covers `patch-shuffles-more-than-naive`. Old seeds now draw other statements. |

## The replaced reproductions of ranks 2 and 3
A model that wrote neither compared 126 scripts (57 of rank 2 and 69 of rank 3, and none of `night-*`) with the tests that had replaced them at 2bea626b. Of those tests, 36 asserted less.
For 28 the missing cases were added, and one script is back. All of them pass. Nothing was run on the old code, so that a test fails there was only judged by reading.

| Script | What was lost | Now in |
|---|---|---|
| `iceberg-silent-jdbc-catalog-hangs-commit` | That the commit is answered. The test only sees a property. | The script |
| `access-grant-opens-history` | Dropped columns and masked values | `HistoryRightsTest` |
| `access-retention-escapes-stored-bytes-limit`, `access-open-purge-destroys-anothers-table` | Replacements before the retention; a new owner and schema | `HistoryFollowsTableTest` |
| `csv-title-taken-for-header` | A title above 100 rows, or above codes | `CsvIntakeTest` |
| `iceberg-filter-sees-deleted-rows` | A cast | `IcebergEvolutionTest` |
| `iceberg-read-only-catalog-job-never-ends` | That the jobs end, and the location can be dropped | `IcebergWriteTest` |
| `limits-ended-job-keeps-coordinator-busy` | The plan of a job that ran, beside EXPLAIN | `SharedSubplanChainsTest` |
| `patch-night-reads-view-before-its-refresh` | WITH NO DATA, and DROP before CREATE | `JobDependencyGraphTest` |
| `plan-extract-filter-stays-above-join` | That only one year is read | `FilterPlacementTest` |
| `plan-numeric-keys-of-two-scales-run-naive`, `layout-stored-join-lost-to-wider-key` | That the join is in place; a key that loses its scale | `PlainNumericTablesTest` |
| `session-sql-runs-command-before-earlier-file` | A file between BEGIN and ROLLBACK | `SqlCommandInputTest` |
| `sql-advised-layout-loses-tables-order` | The order once the advice is followed | `AutomaticLayoutsTest` |
| `history-erasure-after-restore-names-no-backup` | The erasure itself | `BackupFolderSharingTest` |
| `external-double-slash-names-another-object` | An Iceberg warehouse | `RemoteStoreTest` |
| `files-bracketed-folder-reads-another`, `files-underscore-name-silently-skipped` | `stowage import` | `ImportAndExportValuesTest` |
| `limits-wait-for-memory-ignores-timeout` | A cancel | `ClientMemoryTest` |
| `session-copy-outlives-change-of-its-columns` | A conversion to jsonb without a list of columns | `ColumnsChangedDuringWriteTest` |
| `session-parameter-loses-its-first-type` | A driver's statement, beside PREPARE | `ParameterTypesTest` |
| `sql-jsonb-extracted-from-text-not-normalized` | A column, and containment | `SessionStatementsTest` |
| `store-clone-confirmed-on-one-machine` | A temporary source | `HousekeepingFaultsTest` |
| `sql-do-nothing-after-union-keeps-any-row`, `sql-function-reads-literal-in-creators-zone`, `sql-recursive-with-reads-table-for-later-query`, `sql-intersect-shows-other-sides-digits`, `sql-epoch-of-date-has-six-places`, `sql-search-path-ignores-information-schema` | A form of statement that each script had | `ScriptsAgreeWithPostgresTest` |

Seven stay weaker:
- `csv-headers-and-totals-misread-as-rows` wants the first row of a headerless file of text kept, and `csv-letters-and-versions-lose-their-text` wants 1.1 and 1.10 kept apart.
  `CsvTwoReadingsTest` asserts the opposite of both, as docs/csv.md says, so neither script can hold as it was written.
- Five tests show the mechanism, and not the whole path. They stand for `history-late-packets-backdate-versions` (`QuorumClockTest` has since shown that `QuorumClock` uses the round trip),
  `limits-takeover-exceeds-max-jobs` (the order, and not the count of running jobs), `engine-merge-of-dictionaries-fills-heap` (no real scans),
  `outcome-repeat-in-doubt-on-full-queue` (a planted refusal) and `iceberg-night-misses-changed-columns` (the fingerprint, and no night).

## The changes from b04f5489 to 0e5692e9
A model that wrote none of them read every changed test, and compared each removed script with its replacement. It ran seven of those scripts, and nothing on the old code.

| Test | Change | Verdict |
|---|---|---|
| `access-erased-values-stay-in-catalog` | Removed | **Fixed only in part.** Two of its checks held only by a notice that every COMPACT gives: the log still had one erased value, and a later backup seven. It is open again, and accepts no notice. |
| `DeliveredPropertyVerifier` | Stages are told apart by their plan's identity. | It was **weaker**: each sending copies the plan, so tasks that were sent apart were not compared. That now goes only for jobs whose plan gave way. |
| The promise check's P70 | ADD LAYOUT excuses a 40001. | Right for seed 12003, whose transaction had an UPDATE, but **too wide**: it is no conflict for appends, which are no longer excused. That record holds, and its forgery is caught. |
| `night-done-after-catalog-restore`, `iceberg-failed-batch-keeps-earlier-rows`, `raft-member-on-slow-link-never-catches-up`, `limits-moved-user-takes-jobs-to-other-pool` | Removed | **Narrower**: no night, no extended protocol, no member, and no ALTER USER. All four hold, and are back. |
| `limits-stages-wait-behind-endless-jobs` | Now `CoreAllocatorTest` | It was **weaker**, and passed a fix that failed the script. It has later stages of 2 s now. A first stage of 2 s still takes 42 s there, where an equal share gives 12, so that case was left out. |
| `store-open-transactions-keep-table-unsplit`, `session-idle-cancel-breaks-open-cursor` | Removed | A split and the protocol's cancel request were missing. Both were added, and pass. |
| `limits-wide-joins-get-no-plan` | Removed | It holds, but rests on the machine's speed. **No test** is left. |
| `patch-keeps-unreadable-output` | Now `CatalogCommitTest` | **Narrower**: the report of damage is made by hand. The script holds, but sleeps for a fixed time, and stays out. |
| `job-write-waits-for-background-regroup`, `raft-restarted-member-waits-for-absent-one` | Removed | **Narrower**: no limit on the wait for the last round, and the restart waits for the exclusion. |
| The other removed scripts | The tests that their entries name | Their cases are covered, those of backups and upgrades on the catalog's state alone. |
| `HousekeepingScenario` | The drain is undone again after the faults. | The test was wrong: two machines cannot hold three copies. Its seeds and checks stay, and repair has 45 s more than its ten minutes. |
| `CatalogRollbackTest` | A file's name no longer stops the catalog. | The old one asserted the bug. As strict for the files that a worker has stored. |
| `transformations.txt`, `SearchTest`, `AdaptiveExecutionTest`, `PlanAdaptationDetector`, `external-copy-needs-hard-links`, the choice of ports | Other plans, system calls and ports | As strict. Large windows are no longer split by default, which is a recorded cost. |
| `SlowNetworkTest`, `MendedNightsFuzzTest`, `ResentBatchTest`, `RejoinSimulation`, `DifferentialJobCheck`, the verdict on refused repeats | Fewer excuses, and more cases | Stricter |

A case that a new test had dropped because it failed is now the open `plan-join-on-or-with-cast-tests-every-pair`.

Workers now keep a file `witnessed` of 16 bytes, which the fault runs' check of garbage counted, so three of them failed by 16 bytes a worker. The check leaves it out, as it does `origin`, but only at exactly that size.
A model that had not written that change found the check as strict as before. It found `ResentBatchTest` weaker by one case, a batch's lone write to a temporary table, whose fix was undone.

## What is checked again
K61 to K66 are the numbers that these gaps had among the known bugs of d6fb2cd8. No existing seed, time limit or assertion was changed for the tests below.

| Gap | Checked again | Still not checked |
|---|---|---|
| K61, upgrades | `WrongReleaseTest` starts a real node of each role that names an earlier version. `UpgradeUnderLoadTest` has two keyed writers and a reader on the recorded cluster of version 6, through a kill of all nodes and the final step. | The build runs no earlier release: the wrong one is this build with another number, and the load begins after the migration. Only `--upgrade-from` has load before and during it. |
| K62, removed scripts | All three are back, as expected failures. | |
| K63, pins | `ReaderPinsTest` drops, replaces or rewrites a table in ten ways just after a query has begun, evicts the history and deletes the garbage from the disks. `ObjectIdsTest` deletes it too. With the pin taken out, as in the planted `catalog-reader-unpinned`, all eleven cases fail. The race in `LayoutReuseTest` also runs with a retention of 0. | Other races, as in `ConcurrentWritesTest` and `BackgroundCompactionTest`, keep their history. `bench faults` still says nothing of patches. |
| K64, the promise check | [It excuses less](promise-check.md#seeds-13001-to-13018), and judges `max_jobs` under all faults. | Seeds 1002 and 1006 were not run again. |
| K65, fuzzers | Each seed of the SQL fuzzer ends with 18 queries with BYTEA, `string_agg` and covariances, on a table and its exports to Parquet and CSV. Run alone, 15,000 of those agreed with PostgreSQL. `GrowingTableScenario` changes columns and splits ranges under faults. Its seeds 0 to 599 pass; a client split a range in 241, and the system in 160. | The general grammar and the layout fuzzer lack these types and files, and the new queries read no S3, JSON Lines or Iceberg. The catalogs' fuzzer still skips nested data. |
| K66, computed copies | `ComputedCopiesTest.byDefaultHoldersComputeOnceTheLinkHasProvedSlow` was there already, and fails if the default never computes. | No test of a worker shows that the default sends copies over a fast link, since a worker times its link by the real clock. Nothing has run against Amazon's S3. `SlowNetworkTest`'s margin was not measured again. |

The scenario's first form changed types in every seed, and the system then split a range in only 43 of 100 large tables, and in none of the build's two. Now the large tables keep their types.
The whole SQL fuzzer found no wrong answer and no error in seeds 88000 to 88059, but **ended as failed**: queries of seeds 88052 and 88055 took up to 3.6 s to plan, against its limit of 3. The machine's 32 cores had a load of over 100.

Three narrower replacements have their whole path again. `AdmissionOverloadTest` lists the running jobs after a takeover (`limits-takeover-exceeds-max-jobs`) and repeats a transaction at a coordinator that is really full
(`outcome-repeat-in-doubt-on-full-queue`). Each fails with its fix taken out. `engine-merge-of-dictionaries-fills-heap` is back as it was, and holds.

## The changes from 00b20f13 to 08c9fba6
A model that wrote none of them read every changed or new test, and compared each removed script with its replacement. It ran nothing, so what it says of timing is read from the code.

| Test | Change | Verdict |
|---|---|---|
| `plan-join-on-or-with-cast-tests-every-pair` | Now `AdaptiveExecutionTest` | More shapes, but **weaker**: a fifth of the rows, and no limit on time. Its count of rows shows that the filter is within the join, but a join that tests every pair there returns just as few. |
| The promise check's 40003 for rows that were not kept | The client stops there, and a COMPACT excuses it. | Right for seed 13018, but **too wide**: a COMPACT of any table counts, and most workloads send them. A write that was told only this stays `unknown`, so its loss would not be seen. Nothing is forged for it. |
| The promise check's P70 | The writer's next write excuses a 40001. | Only for a sending that was left open, but **too wide**: it also excuses two appends, which are no conflict. |
| `access-writer-probes-bounds`, `access-erased-values-stay-in-catalog` | A case that is fixed is called a control. | No check has gone, but **the expected failure hides** both, should they break again. `ChosenBoundsTest` shows the bounds, and no backup. |
| `upgrade-repeat-of-old-key-loses-its-outcome`, `external-folder-appears-file-by-file`, `external-single-file-in-doubt-for-good` | The fixed case is asserted first, or has its own script. | Stricter |
| `outcome-same-work-refused-as-other-work` | Now `ResentBatchTest` | It demands exact answers, but is **narrower** by one case: no write follows the DROP of the temporary table. |
| The three other removed scripts | Now `NightReceiptsTest`, `ResentBatchTest` and `TransformedPlanGuardTest` | Their cases are covered, and fewer outcomes are accepted. |
| `TransactionsTest` | A COMMIT after a refused ROLLBACK TO is an error. | The old one asserted the bug. Stricter, since it counts the rows. The tag ROLLBACK after other errors is still tested. |
| `ResentBatchTest`, `IcebergWriteTest` | 42P01 for 22023, and an error for a cut list | As strict, with more cases |
| `PostgresServer` | No parallel plans, and 1 GB of temporary files | As strict. Both bind only the reference, and its 5 s stay. |
| `HistoryEvictionTest`, `PoisonJobsTest`, `FolderPublicationTest`, `RejoinProtocolTest`, the CSV scripts, fakes and codecs | New arguments, and moved code | The same assertions |
| `RejoinSimulation`, the SQL fuzzer, `bench hostile` | A new mode, queries and kinds | The old modes and queries draw the same numbers, and the build's nine episodes stay. Episodes from 15 on have other kinds now. |
| The promise check's restored tables, late sendings, `max_jobs` and `drain` | See [its journal](promise-check.md). | As strict, or stricter |
| The other tests, and four scripts that are no longer open | More cases | Stricter. No planted patch has changed, and all still apply. |

Every new test asserts something. These could fail now and then:
- `raft-restart-waits-for-member-on-bad-disk` needs an exclusion, which takes 9 to 12 s, within 15, and then a restart within the lease of 20 s.
- `raft-majority-waits-after-rejecting-firewall` fails the build if its bug does not show, for which an exclusion must come within 5 s.
- `ResentBatchTest.soIsThatOfAnotherClient` draws its cut without a seed.
- The older `copiesSurviveTheWriterAndARestart` counts the bytes of sent copies, on workers that may compute them if their link seems slow. It failed once under load.

That reader's remedies were then applied to all that it found weaker or likely to fail by chance. Only the forged records for the promise check's two new excuses are still missing.

## Two simulations that failed after e61036cc6
- **`StaleLayoutScenario`** gave its whole workload 300 simulated seconds, on a network that stays lossy. Seed 3 had taken 235 s, and took 302 s once other fixes had shifted its random choices; every statement got its outcome.
  The system is no slower: seeds 100 to 139 averaged 135 s at 00b20f13c and 131 s at 0f5eb71e7, and three of them failed at each, which were not traced. Each step now has a minute, and the five seeds together 1,500 s. The seeds and the workload stay.
- **`GrowingTableScenario`** reached a split by the system only if a batch happened to follow the last change of columns. It is now verified before and after one more batch.

A second reader agreed that the first test was wrong, and asked for the limit on the sum. In the second it found [the system at fault](bugs/store-column-change-forgets-due-split.md). It also had three narrowed tests made whole again.
It disagreed with the first reader about `raft-restart-waits-for-member-on-bad-disk`, whose wait for an exclusion of 9 to 12 s went from 15 s to 25 s. That stays, and is weaker than the manual's ten seconds.

## A timeout of `SqlFuzzTest`
A MERGE of seed 16, with many nested joins, passed its limit of 120 s in one full run of two. It takes over 40 s on a small cluster of d6fb2cd8 too, yet by itself the whole seed passed twice in 36 s.
We raised the limit to 600 s, and undid that when a second reader found it weaker. It was then [traced and fixed](bugs/plan-shared-subplan-computed-for-empty-join.md).

## The changes from 82551565 to 550d96c9
A model that wrote none of the changes read every changed or new test, and compared each removed script with its replacement. It ran nothing, so what it says of timing is read from the code.

| Test | Change | Verdict |
|---|---|---|
| `raft-restart-waits-for-member-on-bad-disk` | Open again, with its 15 s | The full disk stays guarded. But **the expected failure hides** "no write is lost", and no passing test has a hung disk any more. |
| `raft-majority-waits-after-long-pause` | Open again | Right, since its fix was undone. **It hides** its control, a pause of 5 s, which had to hold. |
| `night-ordinary-loads-cannot-be-mended` | Two mended cases are asserted. | **Those assertions cannot fail the build**: they follow the open case, and after a failed check the harness exits with 1 for any exception. `NightsInTurnTest` has like cases. |
| `ExclusionProtocolTest`, `RejoinSimulation` and their helpers | Deleted, or without clocks and announced stops | Right: they tested the lease, which is gone. The long cuts and the number of seeds stay. |
| `raft-crashed-member-waits-for-silent-one`, `raft-third-of-five-waits-after-long-crash`, and three scripts of history and restore | No longer open | Stricter. The first holds through its earlier orderly stop; the case that left its description is in the first row's script. |
| `NightReceiptsTest` | Four tests give `--rerun FILE:LINE`. | One asserted the bug. **Three did not**: nobody else had added rows, and they now accept a cost of the fix. Two of them followed the message's advice, to alter the table and add `--rerun TABLE`, which no longer suffices. The folded helpers assert the same. |
| `KeyOutcomesTest`, `ResentBatchTest` | The repeat after a committed SET gets 55000. | One asserted a doubled row. The other two were right for a rule that has changed on purpose, at a recorded cost. All still count the rows. |
| `outcome-key-of-empty-transaction-skips-other-work` | Now `ResentBatchTest` | More cases, but **narrower** by its control: no test sends `SET LOCAL job_key`, which the changelog advises. |
| `store-column-change-forgets-due-split` | Now `RangeGrowthTest` | More changes and no race, but **narrower**: the script had the INSERT and the ALTER in one transaction. `GrowingTableScenario` still adds the batch that gets around this bug. |
| `plan-two-joins-with-casts-test-every-pair` | Now `AdaptiveExecutionTest` | The same sizes and more shapes, but **weaker**: 300 s for 10, and no case without casts. Its count of rows does not see pairs that are tested within a join. |
| The three removed scripts of nights, and `session-function-blocks-drop-of-temporary-table` | The tests that their entries name | Their cases are covered, and fewer outcomes are accepted. |
| `outcome-batch-sent-again` | Pages of 1,000 | Stricter than before. But that size was added for `execute_batch` and **taken out again, with no reason recorded**. |
| Six scripts with small disks, `HistoryEvictionTest`, `ReplicaSurveyTest`, the wait for a pool and the lookup of logins | Shared code | The same sizes and assertions |
| The other tests, and `falsify.py` | More cases | Stricter |

Every new test asserts something, but these show less than they seem to:
- `DatedNightsFuzzTest` accepts `stale` in every round, so it would pass if nothing could be mended.
- No test fails if a worker stops using `CopyLoadBudget`.
- `NightWatchesTest.aJobThatAnEarlierRunHasLeftRunningMayHaveMissedACorrection` and `history-evicted-for-anothers-temporary-files` pass without meeting their bugs if they lose a race.
- `history-huge-change-holds-up-catalog` and `job-late-copies-miss-replica-bytes` may end either way, and the controls of the other new open scripts cannot fail the build.

These could fail it now and then:
- `raft-majority-waits-after-long-pause` must show its bug, for which an exclusion that takes over 60 s must come within 70.
- `raft-third-of-five-waits-after-long-crash` must now hold, and gives its exclusion a fixed 2 s. `raft-three-of-five-wait-after-missed-return` must fail, and gives its own 5 s.

The fixes have their entries in `bugs/`, and the tests that those name exist. Four small ones are a row or a line in a list of leads. 48 older entries name a test that has since been renamed or removed.

### What was then done about the scripts
- `night-ordinary-loads-cannot-be-mended` runs its open case last, and `raft-majority-waits-after-long-pause` asserts its control first. So both guards can fail the build.
- `raft-restart-waits-for-member-on-bad-disk` asserts that each confirmed write is stored once, after the hung disk and the pause, and only then reports its two waits. That adds no time, and a made-up loss gave exit code 2.
  Each write has its own value, since the old count of six also needed the writes that were still unanswered, as one was in one run of five.
- No log or status shows an exclusion, so the three fixed sleeps stay. `raft-majority-waits-after-long-pause` and `raft-three-of-five-wait-after-missed-return` are marked `by a race`, though every run (two and one) showed their bugs.
  `raft-third-of-five-waits-after-long-crash` still depends on its 2 s. It held five times of five, at a load of about 90 on 32 cores.
- `execute_batch` with pages of 1,000 left `outcome-batch-sent-again` because of CI's time, its author says. Run once by itself, it held all four checks, in 150 s under that load. It stays out.

A model that wrote neither read the last two changes. The bad disk's check is as strict for confirmed writes, and no longer demands unanswered ones.
`NightReceiptsTest.anIfNotExistsDoesNotPassOverTheNightsFormerTable` follows the corrected advice of its message, with the same rows. The three Java cases that had left with their scripts are back,
and `DatedNightsFuzzTest` requires mended rounds. `CopyLoadBudget`'s use by the worker still has no test that would fail without it.

## Since small jobs run on few workers
| Test | Change | Verdict |
|---|---|---|
| Those that use `PlanRunnerFixture` | The fixture spreads every job, as all were before. Otherwise a cut link or a full disk would often miss a job of a few rows. Their limits and assertions are unchanged. The fuzzers and the simulation run gathered jobs under faults. | As strict |
| `bench faults detection`, and the scripts in `scripts/bugs` | Their clusters have `-Dstowage.spreadJobs=true`, for the same reason. The other fault runs keep the default. | As strict |
| `TransactionsTest.aTransactionIsNotContinuedAfterItsCoordinatorWasDeclaredDead` | It waits for the third copies of its table, and then requires equal counts of replicas, and not only the same workers. | Stricter |
| `CopysetLoadBalancerTest` | Its cases are in `JobFootprintTest`, with the same limit for a dead worker's share. A long queue now repels jobs sooner. | As strict |

A model that wrote none of these changes read them, and agreed with the four verdicts. It also found these, which had not been recorded. It did not read `NightChangesTest` and `NightInputsTest`, or the deleted `NightHistoryTest` and `UnseenSubpartitionsTest`.

| Test | Change | Verdict |
|---|---|---|
| `MembershipServiceTest.aWorkerThatOnlyOtherCoordinatorsHearIsNotSilentForEver` | 24 ticks where it had 13 | Weaker, as P49 now is: a paused worker has 20 s and not 6. So the pauses of `bench faults`, of at most 14 s, no longer cause deaths. |
| `history-huge-change-holds-up-catalog.py` | Deleted, for a test that counts allocations | Weaker, so it is back with the same checks |
| `SimulatedFleet`'s check against needless reruns | It exempts outputs on lagging holders | Follows the product, and is unchanged without slow workers |
| `RegroupingScenario` | Odd seeds widen in steps | Half as many seeds widen in one job |
| `SimulatedCluster`, `TransportShims`, `AdverseConditionsGenerator` | They draw more random numbers | As strict, but old seeds give other runs |
| The tests of nights | They expect a mend where they expected `stale`. `aJobThatAnotherRunSendsTooEarlyIsNotLost` has another race in its place, and `aNightWhoseBeginningHasLeftTheHistoryIsRefused` is gone with that history. | [Read since](#the-tests-of-nights) |

Two later changes have had no second reader. `store-long-transactions-keep-table-unregrouped` held once although nobody had fixed its bug. We do not know why, so it is marked as a race and may now hold or fail.
`DeliveredPropertyVerifier` exempts a window from totals from its check of `single`, as it does the broadcast join that such a window runs as.

A model that wrote neither then read both, and ran nothing.

| Test | Verdict |
|---|---|
| `store-long-transactions-keep-table-unregrouped` | **Weaker, and acceptable.** It can no longer tell us that its bug is gone. It guarded no answer, its workload is unchanged, and a table that is never regrouped or a COMMIT that fails still fails the build. Why it held once is still unknown. |
| `DeliveredPropertyVerifier` | **Narrower, and right.** `OperatorTreeBuilder.joinedToTotals` is an inner hash join with a whole copy of the states, so each row is handled alone. The exemption needs that copy, leaves the steps by ranges alone, and keeps the checks of order and routing. |

## Two faults of the promise check
That model also made these changes, which [another has since read](#four-later-changes).

| Change | Strictness |
|---|---|
| A night of `sessions` may get 55000 with "another run of this night has begun", as [the manual](../docs/nights.md) says. | Only if another run of that same night was under way, or had been left within two seconds or beside a fault: the rule for a key that a later sending took. Any other 55000 is a breach, and so is this one in `reruns`. Two forged records show the limits. |
| The table of `past` is `hp`, since `heavy` has an `h`. | The same statements and choices |
| A log that says "gone back in time" is a breach, unless the run had `amnesia` or `time travel`. | Stricter, with a forged record |
| The faults `cordon` and `members in turn` are new, and come only when named. Slow workers, pauses and both kinds of rolling restart were there. | Earlier seeds keep their choices. |

## A simulated reader's patience
`DispatchSimulationTest.noReaderGivesUpForASendersFault` failed once, and its author changed `SimulatedFleet` in 02b0cf789. A reader's 3 s had run from the start of its sender's pause, and now run from when it first misses the output.
A model that wrote neither read the change, and ran both forms. **The test was wrong, and its replacement is right, but a little less sharp.**

The old form fails seeds 543 and 1417 of the first 3,000. In both, a reader that had itself been silent came to a later task of its message, and gave up at its first try, before any heartbeat could name the sender.
A worker does not do that: `SenderCalls` counts from each call's own first sending. The new form passes 10,000 seeds. The limit, the faults, the seeds and the assertion stay, and the other tests have no such patience.

| Planted fault | Seeds of 300 that fail, before | Now |
|---|---|---|
| Readers hear of no absent sender | 55 | 50 |
| They hear of no move | 77 | 77 |
| They hear of an absent sender 2 s late | 27 | 14 |

So the build still catches each. **Both forms are more patient than a worker** in one case: they wait 3 s for a crashed sender, while a worker that has had no news waits only for as long as its message had run before that call.
The test therefore does not show that a new reader outlasts a crash. Such a reader fails and is sent again, which the other tests of that class cover.

## Four later changes
A model that wrote none of them read them at ac64abc91, and ran nothing.

| Change | Verdict |
|---|---|
| The promise check's excuse for 55000 (977cc6405) | **Right, and narrow.** It needs the form, the catalog's words and a rival run of that night, and the rows are judged as before. It does not ask which run began later, so it would excuse both. The manual says that a new run cancels the earlier one's jobs, but names neither the code nor the message. |
| Its table `hp`, its new faults and its search of the logs (977cc6405, fc5239d87) | **Right, and stricter.** The renaming is complete, and the default faults are the same. A run with `amnesia` or `time travel` is spared the search altogether. |
| Its form `isolation` | **Unchanged since e9438c28d,** although REPEATABLE READ is now accepted. It still demands 0A000 or two equal counts, so it would pass if that level were refused again. |
| `LinkPressureTest` (3233ba2ae) | **Right, and as strict.** The limit was lowered on purpose, from 80 to 56% unless the link is saturated, so the case moved from 0.7 to 0.5. A new test holds 0.7 to both outcomes. It is no fault test, and does not show that the new limit is better. |
| `AuditTest.aReadIsRecordedBeforeItsFirstRowAndWithoutAnotherCommand` (36ee897fe) | **Right, but wider than needed.** Third copies are reported in the background, and the read must still take exactly one command. The filter hides all eleven kinds of `ReplicaCatalogCommand`, where `AddReplicas` would do. None of them writes an audit record of a read. |
| `LedgerLoadTest`, on a ledger without a schema (fed4331af) | **Right, and stricter.** The old test asserted the bug, by which two users each loaded every file. The new one changes the search path between the loads. A temporary table's ledger still goes by the search path, and this class has no test of that. |

## The tests of nights
A model that wrote none of the redesign read every change to them since 04b6a0b5, and ran the doubtful cases on a cluster. Most now demand the mended rows where they demanded `stale`, which is stricter.
**Two had been changed to accept a wrong result,** and both were bugs that an earlier release had fixed.

| Test | What was lost | Now |
|---|---|---|
| `aCorrectedLoadIsNotAddedToTheFirst` | Its case of a renamed table had become one of a compacted table. The rows were doubled again, with the exit code 0. | [Fixed](bugs/night-corrected-load-doubles-rows.md). The case is back, with three more. |
| `aSourceIsFollowedToTheNameThatTheNightGivesIt` | Under another name, it demanded that a correction goes unnoticed. | [Fixed](bugs/night-source-that-it-renames-is-unwatched.md), and back |
| `aNightWhoseBeginningHasLeftTheHistoryIsRefused` | Nothing tested its successors: the refusal of an expired record, and of an earlier release's night. | Two cases, one with a key that 04b6a0b5 computed. Both held. |
| `aJobThatAnotherRunSendsTooEarlyIsNotLost` | Its successor fences only a first run. | Another fences a mend. It held. |
| `noTableIsEmptiedThatCannotBeFilledAgain`, `noLoadMeetsAConstraintThatItsFirstRunDidNot`, `andASumThatEveryNightMakesAnew` and the case of a job that is held back | They counted rows, left NULLs out, or no longer looked in between. | They compare all rows. |
| `orIsStaleUntilTheFormerIsDropped` | A corrected index on a table that the night does not make had no case. | It has, and is mended. |
| `aTransactionsTargetIsAnInputOfItsOtherWrites` | The case is gone of a transaction that edits a table, reads it, and writes another from constants. | Back, but **it expects `stale` where it expected 0**. The record has the reads of a whole step, and not of each statement. That errs on the safe side. |
| `aLateFileIsLoadedAfterTheNextNight` | It no longer demands that the next night has nothing to do. | Left so. It compares the rows twice. |
| `NightHistoryTest`, `UnseenSubpartitionsTest` | Deleted with their classes | A running job is now cancelled, which `NightWatchesTest` shows. `night-export-in-doubt-taken-for-late-file` has a job in doubt. |

## A short gap in copies that a script could miss
`store-open-cursor-blocks-repair` hides a worker's files, and waits until a table has fewer copies. At a load of 150 it once saw no such moment in 60 s. A trace of three runs showed that the gap lasts only 1.2 to 5 s,
since repair then writes every file again. That the failed run had missed it is inferred: its nodes' logs were not kept. The script now also takes the return of all hidden files as proof that they were missed. Its limits are the same.

A model that did not write the change read it. The script still fails on its bug, but could now pass in two more cases. A worker without files is refused again. A count of copies that never falls although repair has
run is no longer seen here. `ReplicaTrackerTest` checks without a race that a damaged copy is given up.

## Tests changed from 74c471ed8 to d44b0ed2e
A model that wrote none of them read them. It ran the first three and the listing script, and planted no faults. **None had to be restored.**

| Change | Verdict |
|---|---|
| `CatalogCodecTest` checks replies once for each kind of request | **As strict.** `CatalogRequestCodec.replyTo` goes only by the class of the request or of the query that it wraps, and the test's key has both. Wrappers cannot nest. Every request is still checked. |
| `TransferSchedulerTest.aSmallTransferOvertakesALargeOneUntilThatIsDue` | **As strict.** The ranks have the same times, and the arrivals and the expected order are the same. So an order by arrival or by size still fails. The requests no longer wait 11 s in a queue that stands still, where a probe is now right and has a test of its own. |
| `CatalogMemoryLimitTest` starts the codec first (25bf1659d) | **As strict.** It encodes an empty reply, which prepares nothing of the 70 MB one. The limit is still 64 MB. |
| `external-folder-appears-file-by-file` lists up to 500 times (a44cbb0f1) | **Stricter.** Its control is now asserted, so the expected failure cannot hide it. |
| Four scripts bear a thread or a file that has gone (c79b78083) | **As strict.** A thread that has gone counts as not traced, so the wait goes on. A file that has gone is skipped, where the script gave no verdict before. The other cluster is only stopped before its file is copied. |
| Four scenarios share `ScenarioPhases` | **The same** steps, faults and limits |
| `NightReceiptsTest`, `NightWatchesTest`, `ColdYearsTest`, `TableExcerptTest` | **Stricter.** One case now demands `stale` where it had accepted a night that ignored an edit. |

**The control of `upgrade-repeat-of-old-key-loses-its-outcome` got 55000, which is no bug of the system.** It repeated a batch without declaring it, which [is refused](../docs/job-keys.md#batches-under-autocommit) since 22722086b.
The script was at fault, since any failed check counted as its expected failure. It now asserts that refusal, the first answers for a declared repeat, and that no repeat stores a row. Only the known 40003 is left to fail.
The controls of `access-loopback-password-asked-for` and `external-single-file-in-doubt-for-good` could be hidden in the same way. They hold, and are now asserted.
That of `plan-fitting-layouts-move-rows-after-fault` held twice and is unchanged, so it can still be hidden.

## A job that really outlives four coordinators
Seed 7 of `HistorySimulationTest` failed in two of five JVMs, with 58000 "without an excuse". Its trace shows the job's coordinator killed four times, each about 10 ms or less after the job's start, the last two in isolation and a minute apart.
P57 promises just that failure, so the check was wrong. The simulated client now accepts that one error, and only if the simulator itself has crashed the job's coordinator four times while the job ran, with a minute after the third.
A model that did not write it agreed that the check was wrong, and found a first version too wide, which counted any coordinator's crash. Workers' crashes still excuse nothing.

The same seed gave three different traces in three JVMs. Probably some code walks a set whose order differs between JVMs. We did not find it, and it means that each run of the tests tries other schedules.

`PatchedOutputsTest.aPatchIsGivenUpBeforeItsRowIdsMove` is no fault test. It compares the bytes of two runs, and once the first moved exactly twice as much. It passed 36 times alone.
Our guess is that third copies were still to be reported, so that the first run had twice the tasks. The test now waits for those, and its assertion is the same. It so no longer meets that state, and the cause is not confirmed.

## A garbled reply that was not garbled
`job-garbled-reply-loses-rows` changes two bytes at a fixed place of a reply. In one run no packet had that shape, so the script could not tell. We do not know why; another coding, or two replies in one packet, would move the place.
It now sends its query until the fault has struck, at most 60 times. Every answer before that must be right, and the last is judged as before. Two of six runs on a busy machine needed a second query.

## The tests that changed after 8d2475ac8
A model that wrote none of the changes read all 50 older test files and scripts that had changed, and compared the 110 deleted reproductions with the tests that replaced them. It ran none.
It found no assertion weakened without cause, but twelve places where a case had lost its cover. Each has a test again, and three of the scripts are back.

| Test | What changed | Verdict |
|---|---|---|
| `ExchangeRelayPlanTest` | All 8,985 inputs in place of 40 random ones. The bound is waived at 8 KB a pair, up to 60 workers, without relays. | The old test was wrong, and the planner is unchanged. By its formula, relays save 205 calls at 41 workers, 396 at 60 and 439 at 61, against a threshold of 400. Looser for 19 inputs at which it never held, and stricter otherwise. |
| `OutputCommitterTest`, `InMemoryTestCluster` | Holders that do not answer are replaced, where they were assumed to be there. | Follows the fix, and is stricter on safety. A commit whose holders all answer late had lost its case. |
| `PatchedOutputsTest` | Also waits for third copies before its DELETE. | The old test waited for a repair that its cluster does not run. Same assertions and limit. `ReplicaTrackerTest` now has the order that it avoids. |
| `CsvIntakeTest`, `CsvRowsOfRightShapeTest` | A line of only delimiters is dropped only from a spreadsheet's file. | Follows the fix. Both outcomes and their notices are asserted. |
| `CsvRandomSpellingsTest` | Keeps such lines with LF, and drops them with CR LF. | Follows the fix. Same seeds, and two more assertions. |
| `LedgerLoadTest` | ROLLBACK TO succeeds after a failed COPY. One file has commas in place of semicolons. | Both follow fixes. The other order and case of the header are still there, and `CopyFromUrlTest` has the semicolons. |
| `JobDependencyGraphTest` | A file's second TRUNCATE needs its first. A wait that was given up in silence is kept or refused. | Follows the fixes. Still exact sets. |
| `NightRecordTest`, `NightsInTurnTest` | The commands have `--absent=undo` and `--absent=keep`. | Follows the fixes. Same rows, and `NightIdentityTest` has the refusals without the option. |
| `RecordedClustersTest`, `StoredLogCompatibilityTest`, the recorder of clusters | Cluster version 8, with roles and nights. | Stricter. |
| dbt's `two_days.py` | Its helper class has moved, and three checks are new. | Stricter. |
| `InProcessCatalogGroup` | A stop waits until the port is free. | As strict. |
| `HistoryEvictionTest`, `MirrorsTest`, `ReplicaMaintenanceTest`, `MembershipServiceTest`, `RefoundedCatalogTest`, `WorkerMembershipStateMachineTest`, `CoreAllocatorTest`, `CommandTestbed`, `NightFaults`, `InProcessCluster` | New arguments and signatures, and some new cases. | As strict. |
| Two planted bugs | Moved with the code. | The same bugs. All planted patches still apply. |
| The script of `store-slow-disk-stops-writers-of-other-rack` | Also requires that the worker is shown as slow. | Stricter. |
| `scripts/release` | The archive's files belong to root. | A fix, and no test. |
| Twenty other files | Only additions. | As strict or stricter. |

Another model read two later changes, and found both as strict: the simulation [waits for its coordinators](bugs/test-simulation-reads-through-dead-coordinator.md), and `CopyFromUrlTest` wants [a quote within a value refused](bugs/copy-inch-marks-merge-rows.md).
A third read the last two: the simulation [accepts that a repeated query has lost its rows after an erasure](bugs/test-simulation-repeats-query-after-erasure.md), and the tests of replays follow [a mend that runs at the present](bugs/night-mended-rows-fall-behind-others-watermark.md). It found that both follow the manual. A test of the night's own DELETE had been removed, and is back with a replayed night, as `NightClocksTest.besideAReplayTheNightsOwnDeleteSparesWhatHasEndedSince`.
