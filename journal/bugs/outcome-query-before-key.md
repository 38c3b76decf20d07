# A published message got a definite error from a query that stood before its key

**Scripts.** None; the review of these fixes found it.

**Found by.** [A review of the fixes to outcomes](outcome-review.md).

**How it showed.** `TABLE src; SET job_key = 'k'; DROP TABLE src` got 42P01 when it was sent again, also between BEGIN and COMMIT.

**Cause.** `ImplicitTransactionRule` counted a query only after the SET, so the message was no transaction and its key was not looked ahead for.

**Fix.** A key anywhere in the message counts.

**Test.** `KeyOutcomesTest.aQueryBeforeItsMessagesKeyIsNotToldThatItFailed`.
