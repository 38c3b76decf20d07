# Five kinds of input were loaded with other values, rows or columns

**Scripts.** `external-input-silently-changed`

**Found by.** The review before the fixes began.

**How it showed.** HEADER MATCH matched nothing, a stray carriage return made a row, long numbers were rounded, the second of two columns of one name
vanished, and a date of -infinity got a year.

**Cause.** Each was accepted without a check.

**Fix.** HEADER MATCH is refused with 0A000. `LineEndings` lets a carriage return alone end rows only where no line feed does. A CSV column is DOUBLE
only if that keeps every digit, and is otherwise TEXT. Two columns of one name are 42701, and dates and times out of range 22008.

**Test.** `StatementParserTest.aHeaderThatMustMatchIsNotTakenForAnyHeader`, `TextCopyInputSplitterTest.aStrayCarriageReturnAmongLineFeedsIsRefused`,
`ReadCsvTest.aStrayCarriageReturnMakesNoRow` and `noInferredTypeDropsDigits`, `ReadParquetTest.twoColumnsOfOneNameAreRefused` and
`infiniteDatesAndTimesAreRefused`. The input of `TextCopyInputSplitterTest.aRecordMayEndInACarriageReturnAlone` had one CR LF among its CRs, which is
now an error as in PostgreSQL, and so was changed to a CR.

**Cost.** Inferred DOUBLEs of more than 15 characters are checked on a slower path.
