# An HTTP job that found no memory was called refused although its key had been committed

**Scripts.** None; [an earlier review](outcome-review.md) read it from the code.

**Found by.** [A later attack on the fixes to outcomes](outcome-review.md#a-later-attack-on-what-this-review-had-not-examined).

**How it showed.** 53000, which says that nothing was published and allows a new key.

**Cause.** The request's memory is reserved before its session has the key.

**Fix.** That refusal looks the key up, and becomes 40003 if its job has succeeded or still may. The same lookup serves [late keys](outcome-late-key.md), and had passed over a job that failed
with "its output may exist". It no longer does.

**Test.** `HttpJobApiTest.aJobThatFindsNoMemoryIsNotCalledRefusedIfItsKeyHasAJob`.

**Cost.** Such a refusal takes one call of the catalog, if the request has a key.
