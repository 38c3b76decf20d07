# Leads about external files

All were confirmed, and are fixed.

| Lead | What was done | Test |
|---|---|---|
| A commit to a REST catalog that is repeated and then meets a 503 deletes committed files | [The same cause as with JDBC](external-iceberg-commit-then-deletes-files.md). A 503 now leaves the outcome unknown. | `IcebergWriteTest.aRefusalDeletesNoFileUnlessTheTableCanBeRead` |
| Listing a large folder while it is published may miss files | [It is listed again](external-glob-reads-half-published.md). | `ImportFileListTest.aListingThatOverlappedACopyIsRepeated` |
| A file that goes while its folder is listed gives 58030 | It gives 58P01. | `FileSystemListingTest` |
| EXPLAIN of an Iceberg table of 450,000 files takes 9.4 s | `ListingLimit` refuses a listing of more than 10,000 files after 2.5 s, with advice, for folders too. Such a query used to run, late; [the machine's load counts only beyond 100,000](external-busy-machine-refuses-import.md). | `ListingLimitTest` |
| COPY FROM refuses a BYTEA of 16 MB, or text full of quotes, that COPY TO wrote | A line may be twice as long as a row, and a megabyte more, in the coordinator and on the workers. | `TextCopyInputSplitterTest.theLineOfTheLongestByteaIsTaken` |
| A malformed `\.` loads otherwise than in PostgreSQL | In the text format it is an error unless it is alone on its line. PostgreSQL 15 refuses one that text follows, and silently ends the data at one that ends a line. | `DelimitedTextReaderTest.anEndMarkWithinALineOfTextIsRefused` |
| An Iceberg write is published after a REVOKE | `StartPublishing` checks the right. | `IcebergWriteTest.aJobCommitsNothingOnceItsUserHasLostTheRight` |
