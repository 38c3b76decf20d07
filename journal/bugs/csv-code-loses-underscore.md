# The code `1001_2` became 10012

**Scripts.** `csv-code-loses-underscore`

**Found by.** A model that tested external files.

**How it showed.** Among numbers it was read without an error.

**Cause.** `CsvColumnParser.suitsIfItParses` looked only at a cell's first byte, and COPY's parser allows underscores.

**Fix.** That shortcut is gone. Every cell gets the test that the sample got.

**Cost.** Inferred columns of numbers and dates are looked at twice.

**Test.** `CsvColumnReadingsTest`.
