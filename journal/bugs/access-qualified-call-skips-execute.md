# `pg_catalog.f()` called a function without EXECUTE

**Scripts.** `access-qualified-call-skips-execute`

**Found by.** A model that tested rights.

**How it showed.** The reader of a view of pseudonyms computed the pseudonym of any name.

**Cause.** The parser notes no name after a schema of the system, and the binder found the bare name among the view's inputs. A DEFAULT beside `LIKE view` found it in the same way.

**Fix.** The binder [sees only what was checked](access-recursive-with-reads-closed-table.md).

**Test.** `BoundNamesRightsTest.aViewDoesNotLendItsFunction`
