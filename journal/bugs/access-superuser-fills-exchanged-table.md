# A superuser's INSERT filled a user's table that he took for his own

**Scripts.** Three of the four cases that `access-shared-name-taken-first` had.

**Found by.** [A review of the later fixes about rights](access-later-review.md). [A hunt](access-hunt.md) added the second table on the search path.

**How it showed.** She read the salaries that admin inserted after (1) he had replaced her table by an empty one; (2) she had dropped her schema with his table in it, and made both anew; (3) she had made a schema
that his search path named. And the refusal of [a name that she planted in public](access-name-planted-in-search-path.md) looked only at the next table on the path, which could be hers too.

**Cause.** Only a superuser's CREATE was checked. Nothing remembered that he had made a table under the name.

**Fix.** The catalog keeps the *expected* names: those under which a superuser has replaced an ordinary user's table, or [from which she has taken his](access-given-schema-exchanged.md). They outlive the tables. While a user has claimed such a name, his INSERT, UPDATE
and MERGE pass the check of his CREATE OR REPLACE (`ClaimedTarget`), and his COPY FROM is refused. Rows for a name without a schema are refused if her table hides a superuser's.
He still fills any other table of hers, as in PostgreSQL.

**Test.** `TakenNamesTest`: `norDoHisLaterStatementsFillATableThatHeHasReplaced`, `norOneThatSheHasPutInPlaceOfHisInHerSchema`, `norDoesHerSchemaOnHisPathReceiveTheRowsForASuperusersTable`, and one more case in
`herTableDoesNotHideOneThatComesLaterInTheSearchPath`.

**Cost.** A superuser who means such a table confirms its owner once, or writes its schema. The latest 10,000 names are kept, and she can add only one for each table of another user's in her schemas. `ImageHeader.expected_names` and `ResolveNames.filled` need
cluster version 5, and `ReadTablesReply.expected` is new. No command has another outcome than before.
