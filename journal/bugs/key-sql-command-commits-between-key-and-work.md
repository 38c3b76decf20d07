# `stowage sql` committed between a key and its work

**Found by.** A model that tested clients and connectors.

**How it showed.** The repeat of a keyed script that queried a system table before its write got 55000.

**Cause.** The command runs each query in a transaction of its own, so that the driver fetches pages. The coordinator took its COMMIT for the user's.

**Fix.** The command asks whether the query has left a key unused, and sets that again after its COMMIT.

**Cost.** One more round trip for each query outside a transaction.

**Test.** `SqlCommandInputTest`.
