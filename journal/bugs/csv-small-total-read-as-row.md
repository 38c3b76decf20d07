# A total of two small numbers under an unknown label is read as a row

**Outcome.** It is the rule, and no bug: [a line of the right shape is a row](../csv-one-reading-or-text.md). `CsvRowsOfRightShapeTest.aRowWithTheSumsOfOthersIsARow` tests that.

**Found by.** [The design of the check](../csv-readings.md#totals).

**How it shows.** `Izmir,5`, `Bursa,7` and `Toplam,12` add up to 24.

**Why no fix is possible.** With `Tokat,12`, a third city, the file is clean and must load with no option. The two differ only in the meaning of a word.
To refuse both refuses 4.9% of the clean tables with three rows of digits. More words only move the limit, since a label may be `All` or a firm's name.
The same holds for a subtotal of small numbers with both signs: refusing those [refused 9 of 20 clean files](csv-clean-rows-refused-as-totals.md).
