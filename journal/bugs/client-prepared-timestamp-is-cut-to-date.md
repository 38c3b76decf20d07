# A prepared statement's TIMESTAMP was cut to a DATE

**Found by.** A model that tested clients and keys.

**How it showed.** After ALTER TYPE, `at >= $1` found other rows through asyncpg.

**Cause.** Only three types were kept. The others were passed on as text, since a key compares them as they were spelled, and took the column's new type.

**Fix.** `ParameterValue.Described` has the text and the type that its client was told. A key sees only the text. The binder uses the type only if the place now requires another, and a job that is taken over finds it with its key.

**Test.** `ParameterTypesTest.aParameterIsComparedAsItsFirstType` and `aValueIsCastToTheNewTypeOfItsColumn`.

**Cost.** Such a statement is bound twice.
