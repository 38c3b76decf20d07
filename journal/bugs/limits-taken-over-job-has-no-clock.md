# A job that was taken over was planned without a clock

**Scripts.** None. A review read it from the code.

**Found by.** A review, by reading. Which one is not recorded.

**How it showed.** A statement that its own coordinator would have refused after 3 s, or planned in a hurry, could take minutes on the one that took it over.

**Cause.** It ran on a virtual thread, whose processor time cannot be read.

**Fix.** `JobRecovery` runs the at most 16 resumed jobs on threads of the platform.

**Test.** `HostileClientTest.aJobThatIsTakenOverIsPlannedWithAClock`.
