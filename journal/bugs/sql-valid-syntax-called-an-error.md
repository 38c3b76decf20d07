# Valid statements were told that their syntax is wrong

**Scripts.** `sql-valid-syntax-called-an-error`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** OVERLAPS, VARIADIC, `IN (...)::int` and others got 42601, and a table's name as a value 42703.

**Cause.** The grammar lacks these forms.

**Fix.** They are refused with 0A000 and advice, since running them would be new features. `UnsupportedSyntax` lists the forms, with FOR UPDATE, TABLESAMPLE and other siblings. A form that is not listed still gets 42601.

**Test.** `SessionStatementsTest.validSyntaxIsRefusedWithoutBeingCalledWrong`.
