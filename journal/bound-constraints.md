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

**Limits.** The implicit casts are those of comparisons, arithmetic, choices and VARCHAR. The cast of an integer that is passed to `sqrt`, or of a CHAR that is passed to `lower`, is not kept.
