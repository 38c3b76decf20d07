# `date_order` was ignored for dates without separators

**Scripts.** `csv-date-order-ignored-without-separators`

**Found by.** A model that tested the fixes of the CSV reader.

**How it showed.** With 'dmy', the DATE 040326 was 26 March 2004. With 'ymd', `4-Mar-26` was in 2026, but `14-Mar-26` in 2014.

**Cause.** Digits alone went to COPY's parser, which puts the year first. Parts of unequal length around a month's name were taken to show the year.

**Fix.** In a declared column, 040326 has the readings of 04/03/26, and so needs `date_order`. Around a month's name, only four digits show the year.

**Test.** `CsvTwoReadingsTest.soIsItWithoutSeparatorsOrPadding`.
