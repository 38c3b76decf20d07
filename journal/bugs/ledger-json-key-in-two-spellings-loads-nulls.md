# A JSON key in two spellings was loaded in one

**Found by.** A model that tested clients and connectors.

**How it showed.** Of lines with `Depot` and `depot` in one file, COPY stored NULL for the former.

**Cause.** Two spellings in one file counted as two columns, and the one that was not the table's was left out.

**Fix.** In a COPY, keys are matched with the table's columns alone.

**Test.** `CopyFromUrlTest.aKeyFillsItsColumnInEitherSpelling`
