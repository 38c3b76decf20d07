# A repeat got 40003 while the queue was full

**Scripts.** `outcome-repeat-in-doubt-on-full-queue`

**Found by.** A model that tested clients.

**How it showed.** Its write of a temporary table was refused with 53000.

**Cause.** That write is a job, and any error in a repeat becomes 40003.

**Fix.** It is sent again for about a minute, and can be cancelled meanwhile. A queue that stays full for longer still gives that 40003.

**Test.** `KeyOutcomesTest.aRepeatWaitsIfItsWriteToATemporaryTableIsRefused`, and with a real queue `AdmissionOverloadTest.aRepeatThatFillsATemporaryTableWaitsForRoomInAFullQueue`.
