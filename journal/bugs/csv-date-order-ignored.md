# `date_order` was ignored for dots and names of months

**Scripts.** `csv-date-order-ignored`

**Found by.** A model that tested external files.

**How it showed.** With 'mdy', 03.04.2026 was 3 April.

**Cause.** These forms had only one reading. A declared DATE also went to COPY's parser first.

**Fix.** They have a reading for each order, and a usual one that holds only without the option. Declared dates take the same way as inferred ones.

**Test.** `CsvTwoReadingsTest.theOrderOfDatesIsObeyed`.
