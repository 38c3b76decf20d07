# A constraint keeps the types that it was bound for

**Problem.** PostgreSQL stores a CHECK with the types of its constants and with its implicit casts. After ALTER TYPE it chooses only the operators again. We stored the text, and spliced casts into it token by token.
Tokens cannot say that an IN list has found its common type already, or which operand of a division was cast. So one case was wrong, and one was refused.

| Option | Verdict |
|---|---|
| Store the engine's `Expr`, as a subpartitioning does | Not built. It has the session's zone and `now()` folded in, and comparisons of CHAR lowered to `rtrim`. Its operators cannot be chosen again, and casting the column back to its old type would round or overflow. |
| Store the typed syntax tree | Not built. It needs a schema for all of the syntax, a printer, and a migration that binds SQL inside the catalog. |
| Store the text with the types that it was bound for, and derive the typed tree | Chosen. It determines the same tree. |

**Design.** `TableConstraint.formerTypes` has one entry for each change of types. `ImplicitCastKeeper` binds the expression for each in turn, and writes types and casts into the tree. The stored text never changes.
Constraints of versions 4 to 7 have no entry, which is right: their text has the casts of earlier changes already. The keys of unique indexes get the same treatment, which they lacked.

**Test.** `retyped-checks.sql` runs on PostgreSQL and on Stowage. `RecordedClustersTest` has a CHECK that version 7 retyped.

**A later comparison.** About 2,000 random chains of one to three changes, under 48 CHECKs with function calls, ran here and on PostgreSQL 15. They showed five gaps, all closed: an integer that is passed to `sqrt` or `round` was not kept as a double,
a remainder did not keep its common width, nor `= ANY` the type of its elements, `concat` got a cast that it does not have, and a cast outlived the step in which the column had its type. A second run showed two more: a REAL that is rounded, and a step that changes only a scale. The suspected `lower` of a CHAR showed no difference.

**Limits.** The functions that convert an operand are listed by name, since the binder does not report PostgreSQL's signatures. Any other keeps only the cast of a VARCHAR.
