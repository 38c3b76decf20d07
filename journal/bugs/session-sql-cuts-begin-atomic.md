# `stowage sql` cut the body of a function

**Scripts.** `session-sql-cuts-begin-atomic`

**Found by.** A model that tested clients.

**How it showed.** `BEGIN ATOMIC SELECT 1; END` was a syntax error.

**Cause.** The command had its own rule for where a statement ends.

**Fix.** It uses the parser's.

**Test.** `SqlStatementSplitterTest.theBodyOfAnAtomicFunctionIsNotCut`
