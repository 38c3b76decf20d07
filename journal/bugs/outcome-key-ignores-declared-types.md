# A write under a used key was acknowledged and dropped if only its parameters' types, or the path that `current_schema()` reads, differed

**Scripts.** None. These are siblings of [`outcome-key-drops-other-write`](outcome-key-drops-other-write.md).

**Found by.** A hunt for siblings of the known bugs.

**How it showed.** `INSERT INTO t VALUES ($1 / 2)` with the INTEGER 3 stores 1. Sent under the same key with the DOUBLE 3, it was acknowledged, and 1.5 was not stored. So it was after `PREPARE p(float8)`, and with a CHAR in place of a TEXT.
`INSERT INTO s.t SELECT current_schema()` was taken for a repeat under another search path.

**Cause.** The fingerprint left out the types, since a driver may declare them on one connection and leave them open on the next. It had the search path only if a table's name needed it.

**Fix.** It has two hashes more: of which parameters are declared, and of their types. The second is compared only if the first is equal, and integers of all widths count as one type. The path also counts if the text has `current_schema`.

**Test.** `KeyOutcomesTest`: `aKeyStandsForTheTypesThatBothSendingsDeclare` and `aKeyStandsForTheSearchPathThatCurrentSchemaReads`.
A review found that the first form of the hash confused the parameters of two statements, and refused a true repeat: `aRepeatMayDeclareAParameterOfAnotherStatement`.

**Cost.** `SubmissionFingerprint.declared_positions` and `declared_types` are new in cluster version 5, and take about eight bytes for each key. A key of the release before matches any types.
