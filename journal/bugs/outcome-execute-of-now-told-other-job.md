# The repeat of `EXECUTE p(now())` was told that it is another job

**Scripts.** None; an attack on prepared statements found it.

**Found by.** [A later attack on the fixes to outcomes](outcome-review.md#a-later-attack-on-what-this-review-had-not-examined).

**How it showed.** The same message under the same key got 22023, whose advice to choose another key would double the row.

**Cause.** The key stood for the values of the arguments, which the server computes anew each time.

**Fix.** It stands for the arguments' words, as it does for `now()` within an INSERT.

**Test.** `KeyedBatchTest.anExecuteIsKnownByItsArgumentsAsTheyAreWritten`.

**Cost.** From cluster version 5, an EXECUTE with arguments no longer repeats a sending whose values were bound by the protocol.
