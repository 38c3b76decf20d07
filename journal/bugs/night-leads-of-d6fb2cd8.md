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

## No longer so
| Lead | Why |
|---|---|
| A backdated version hides a changed input | [Receipts](../night-receipts.md) use no times. |
| After 12 hours a corrected SET is reported as done | The receipt has the settings, whatever its age (`NightReceiptsTest.aCorrectedSettingRunsItsJobsAgain`). |
| An append is repeated once the night's first jobs have left the history | The night is refused (`aNightWhoseBeginningHasLeftTheHistoryIsRefused`). |
| `preferQueryMode=simple` stores a batch twice | `ResentBatchTest.aJdbcLoopOfPagesThatIsCutIsStoredOnce` |
| A query whose kept rows were evicted reads anew | By the code, `TransactionReplay` runs no query. |
| The page of a run mixes two runs, and misjudges transactions, jobs without a row and skipped jobs | By the code, it now goes by the run's own notes. |
| Log out ends nothing | [Fixed](access-logout-keeps-token.md) |

## Left as they are
None of these was reproduced again, and none has a script.

- A prepared JDBC query shows 1.500 for 1.5 after its column's scale shrinks. The number is the same, and only a scale that would round is refused.
- A job that was cancelled or timed out shows `cpu_ms` 0.
- The console's refresh loses the focus and the scroll position. An open page stays `done` after its INSERT is rolled back. "Jobs that wrote it" goes by the name, and a long statement is cut with no sign.
- A DROP INDEX of several that fails at a later one still cannot be undone by ROLLBACK TO.
