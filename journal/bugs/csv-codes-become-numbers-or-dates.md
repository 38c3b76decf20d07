# Lists, versions and latitudes were changed

**Scripts.** `csv-codes-become-numbers-or-dates`

**Found by.** A model that tested external files.

**How it showed.** `103,104,105` became a number, `1.2.2019` a date, and `52.123` beside decimal commas 52123.

**Cause.** Each had two readings, and the first that fitted won. Other columns could choose one too.

**Fix.** The first two have kinds of their own, which need an option or a type. Other columns no longer choose a decimal mark or an order of dates.

**Cost.** Some files that were read rightly now need `decimal` or `date_order`.

**Test.** `CsvColumnReadingsTest`.
