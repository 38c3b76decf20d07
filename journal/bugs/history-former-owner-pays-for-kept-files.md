# A former owner paid for kept files

**Scripts.** `history-former-owner-pays-for-kept-files`

**Found by.** A model that tested backups and history.

**How it showed.** After OWNER TO, his writes were refused with 53400.

**Cause.** The payer was renewed only with the retention.

**Fix.** OWNER TO is a change that the history settles.

**Cost.** OWNER TO goes through all the table's kept versions in one command.

**Test.** `HistoryFollowsTableTest.aFormerOwnerPaysForNoKeptFile`.
