# READ ONLY and isolation levels were accepted and ignored, and now() moved within a transaction

**Scripts.** `outcome-modes-ignored`

**Found by.** The review before the fixes began.

**How it showed.** A READ ONLY transaction deleted rows, and one that archived and then deleted rows lost some.

**Cause.** The parser threw the modes away, nothing read their settings, and each job took its own time.

**Fix.** READ ONLY is enforced with 25006, and `idle_in_transaction_session_timeout` with 25P03. All statements of a transaction or message have its time, but for `statement_timestamp()`. REPEATABLE READ and SERIALIZABLE are refused with 0A000: they would need the catalog to keep a snapshot for each transaction, which is a new
feature, and no listed client asks for them by default.

**Test.** `SessionSettingsTest`, and `PostgresWireProtocolTest.aTransactionThatIsIdleForTooLongIsEnded`.
