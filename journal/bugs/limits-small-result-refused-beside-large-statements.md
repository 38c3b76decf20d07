# A small request was refused while large statements of its user ran

**Scripts.** `limits-small-statement-refused-at-once`, by which a tester showed that the first fix had left out the arrival of a message

**Found by.** The developers' run of `bench hostile --episodes 132 --seed 7` at 4c63b358.

**How it showed.** The night, which runs as the same user as the hostile statements, ended with 53000: no room for 66,417 bytes.

**Cause.** A large statement takes memory step by step until it ends or is refused, and so can take all of its user's share for a moment. Only plans waited for that to pass; results and prepared statements were refused at once.
The run does not record who held the memory, so this was read from the code.

**Fix.** A session that needs under 1 MB in all waits up to 30 s, as long as any statement runs that holds more. The shares are as they were.

**Test.** `ClientMemoryTest.aSmallStatementWaitsForALargeOneThatHasTakenAllOfItsUsersShare` and `aSmallMessageWaitsLikewise`.

**Cost.** Such a refusal comes a tenth of a second later, or up to 30 s beside large statements, and neither a cancel nor `statement_timeout` ends that wait.
