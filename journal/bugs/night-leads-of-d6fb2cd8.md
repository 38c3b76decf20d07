# Leads about nights, the console and clients

Models that tested d6fb2cd8, or reviewed its fixes, left these without scripts.

## Fixed
| Lead | Cause and fix | Test |
|---|---|---|
| `BEGIN; RESET ALL` kept the key that a declared batch had lent, so the next borrower's write was skipped in a repeat | RESET ALL took any key for the transaction's own. A lent one now ends. | `ResentBatchTest.aResetOfAllEndsABatchAlsoAfterADriversBegin` |
| The repeat of a declared batch with a temporary table was refused | Such a write by itself is tied to its session. Making such a part a transaction [gave wrong rows](outcome-resumed-batch-has-other-temporary-table.md), so it is still refused. The test also found that a second repeat in one session wrote the rows twice, so a session remembers what it has written again. | `theTransactionsOfADeclaredBatchWriteTheirTemporaryTablesAgain` |
| The repeat of a keyed ANALYZE of a missing table succeeded | Any job under the key excused the missing table. A failed one no longer does. | `theRepeatOfAnAnalyzeThatFailedFailsToo` |
| A COPY whose listed column had gone got 42703 | The list was bound before it was compared. It gets 40001. | `ColumnsChangedDuringWriteTest` |
| A job that another session cancelled had run for 0 ms | It ends without figures. The time now comes from its attempt's start. | `StatementBoundariesTest` |
| `#job/abc` loaded for ever, and "Jobs that wrote it" listed failed jobs | Corrected in the pages | `WebConsoleTest.aPageShowsWhatHasFailedAsSuch` |
| A refresh removed the error of a failed Cancel | It stays until the next action or page. | None |
| A prepared JDBC query showed 1.500 for 1.5 | Only a scale that had grown was refused. A declared one that has shrunk is too, and the driver prepares again. | `SessionValuesTest.aStatementThatHasRunOftenDoesNotPadToAnEarlierScale` |
| A cancelled job showed `cpu_ms` 0 | Only plans that had ended counted, and CANCEL JOB brought no figures. It now asks the job's coordinator, for at most a second. As while a job runs, only tasks that have ended count. | `StatementBoundariesTest.aCancelledJobKeepsItsProcessorTime` |
| An open page stayed `done` after a rollback, and a refresh lost the focus and the scroll position | The page of a done write goes on refreshing, and a refresh puts both back. | `WebConsoleTest.anOpenPageShowsARollbackAndKeepsItsUsersPlace` |
| "Jobs that wrote it" went by the name, and a statement was cut with no sign | It goes by the history of the table's id, so it reads all names' history and ends with the retention. A cut is marked. | `aTablesWritersFollowItThroughARename` |
| ROLLBACK TO could not undo a DROP INDEX of several that had failed | All are checked before the first is dropped. | `ResentBatchTest.aDropOfIndexesThatFailsHasDroppedNone` |
| In a declared batch, the repeat of `DELETE; ROLLBACK` got the next part's row count | Only a BEGIN that already had its key kept a rollback's replies. | `aMessageThatRollsBackKeepsItsOwnRowCount` |
| A mended CREATE VIEW failed with 42P16 | It became OR REPLACE, which keeps the columns. A rerun may now change them, unless [another's view](night-corrected-view-breaks-other-views.md) reads it. | `NightReceiptsTest.aViewIsMadeAgainWithOtherColumns` |

## No longer so
| Lead | Why |
|---|---|
| A backdated version hides a changed input | [Receipts](../night-receipts.md) use no times. |
| After 12 hours a corrected SET is reported as done | The receipt has the settings, whatever its age (`NightReceiptsTest.aCorrectedSettingRunsItsJobsAgain`). |
| An append is repeated once the night's first jobs have left the history | The night is refused (`aNightWhoseBeginningHasLeftTheHistoryIsRefused`). |
| `preferQueryMode=simple` stores a batch twice | `ResentBatchTest.aJdbcLoopOfPagesThatIsCutIsStoredOnce` |
| A query whose kept rows were evicted reads anew | `TransactionReplay` runs no query (`KeptRepliesTest.aQueryWhoseRowsWereNotKeptDoesNotReadThePresentTables`). |
| The page of a run mixes two runs, and misjudges transactions, jobs without a row and skipped jobs | It goes by the run's own notes (`WebConsoleTest.aRunsPageAgreesWithItsCommandAlsoAfterAMend`, in Chromium). |
| Log out ends nothing | [Fixed](access-logout-keeps-token.md) |

## Left as they are
Neither was run again.

- A night stays done after somebody has dropped its output. A change to a job's own target is no correction, as the manual says.
- After a RESTORE has undone an append, the night stays stale and `--rerun` is refused. A write without a receipt does not show what it undid, and `--ignore-changes` finishes the night.
