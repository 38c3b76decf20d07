# CSV that started with `PAR1` or a bracket was refused, and a first value lost its U+FEFF

**Scripts.** None. The refusal was old for the files that planning opens, and [had spread to all](external-other-format-read-as-nulls.md).

**Found by.** [A review of the later fixes to external files](external-later-review.md).

**How it showed.** `PAR1,1` was refused as Parquet. After a COPY of a text that starts with U+FEFF to a URL, `read_csv` gave it without that character.

**Cause.** Formats were recognized by too few bytes. Readers skip a byte order mark, and the writer did not quote one.

**Fix.** Parquet's magic must be followed by binary data, and a bracket by what JSON allows. The writer quotes such a first value.

**Test.** `ReadCsvTest.csvThatOnlyStartsLikeAnotherFormatIsRead` and `aFirstValueThatStartsWithAByteOrderMarkKeepsIt`.

A file that does start as JSON or HTML does is still refused, as the documents say, unless that value is quoted.
