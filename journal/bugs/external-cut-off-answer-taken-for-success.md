# An S3 answer that broke off counted as a success

**Scripts.** `external-cut-off-answer-taken-for-success`

**Found by.** A model that tested external files.

**How it showed.** A COPY was confirmed with two thirds of its rows, an Iceberg snapshot named a missing file, and a query read a part of a folder.

**Cause.** A URL connection takes the end of the stream for the end of the headers, and the SDK makes a result without fields of an empty body. A listing then had no more
pages, and an upload seemed complete.

**Fix.** `WholeAnswerHttpClient` checks every answer below the SDK, which then asks again: a document must close its root element, a file's range must have a first byte,
and a part must have a whole ETag. Checking the result's fields was not enough: a HEAD that is cut within `Content-Length: 1200` has a valid length of 12. So HEAD goes
through `java.net.http`, which notices cut headers. A truncated listing without a token is an error.

**Cost.** A node that uses S3 starts a second HTTP client. That was not timed.

**Test.** `CutAnswersTest` cuts ten kinds of answer from MinIO, at chosen and at random bytes.

The script stays too, since it has cases that those tests lack.
