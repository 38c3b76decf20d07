# A user could still exchange a superuser's table that was older than her right to its schema

**Scripts.** None; [a review](access-last-review.md) found it.

**Found by.** [A review of the last fixes about rights](access-last-review.md).

**How it showed.** Admin made a schema with a table, and gave her the schema. She dropped it, made both anew, and read what he then inserted. A table from before cluster version 5 was as unprotected.
Meanwhile his INSERT into her table was refused for good once he had had one of that name, although he had dropped it himself, or rolled its creation back.

**Cause.** [A name was remembered](access-superuser-fills-exchanged-table.md) when he made the table, if the schema was hers at that moment. So a night of his with dated names also pushed out the 10,000 that mattered.

**Fix.** It is remembered when she takes the table away, by dropping or renaming it or its schema. A table that she has renamed does not count again, so she cannot fill the list.

**Test.** `TakenNamesTest.norIfTheSchemaBecameHersAfterHeHadMadeTheTable` and `aSuperuserFillsHerTableIfHeHimselfGaveItsNameUp`, which both failed. `norOneThatSheHadOnlyRenamedWhenHeReplacedIt` keeps a case that held before.
