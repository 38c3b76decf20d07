# A file's header got round the limit on names

**Scripts.** None; a lead of [a review](storage-later-review.md).

**Found by.** [A review of the later fixes to storage and limits](storage-later-review.md), as a lead.

**How it showed.** A user made a table from a CSV file whose column had a name of 3 million letters, and then tables and schemas of that name. Each of her jobs on such a table kept the whole name in the history of jobs, which is limited
in bytes. The catalog stayed up through 200 statements with that name.

**Cause.** A text may use a long name [that an object has already](limits-old-long-names.md), and a file could give one such a name.

**Fix.** CREATE TABLE AS that reads files refuses a column's name of more than 1,024 characters, with 54000. The file can still be read, and stored under an alias. So only an earlier release can have left a longer name.

**Test.** `HostileClientTest.soAreThoseThatATableWouldGetFromAFile`.
