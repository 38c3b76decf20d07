# A user's table took the place of one that came later in another's search path

**Scripts.** None; found beside `access-insert-into-taken-name`.

**Found by.** [A later review of the fixes about rights](access-review.md).

**How it showed.** Admin had `search_path = public, pay`, and inserted into his own `pay.run` as `run`. A user created `public.run`, and got the rows. So she did with a schema on the path that did not exist yet.

**Cause.** The first table of a name won, whoever had made it.

**Fix.** A name without a schema fails with 42501 if the path has it twice, and the first is in public and [claimed](access-taken-name-still-replaced.md) by another user, who does not own all the others.
A schema that did not exist yet [gets no rows of a superuser's](access-superuser-fills-exchanged-table.md), and otherwise [cannot be told from a shared one](access-shared-name-taken-first.md).

**Test.** `TakenNamesTest.herTableDoesNotHideOneThatComesLaterInTheSearchPath`.

**Cost.** PostgreSQL takes the first, and since version 15 keeps users from making it. Who means the other user's table writes its schema, or has a superuser confirm the owner of the table.
