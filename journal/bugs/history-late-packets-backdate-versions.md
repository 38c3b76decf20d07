# Late packets backdated versions

**Scripts.** `history-late-packets-backdate-versions`

**Found by.** A model that tested backups and history.

**How it showed.** After the followers' replies were 0.7 s late, FOR TIMESTAMP AS OF showed rows that were inserted after that time.

**Cause.** A clock reading was taken to be of the moment at which it arrived, so two late ones outvoted the leader.

**Fix.** `RemoteClockReading` widens a reading by its round trip, and keeps a more exact one for 30 s while the clock agrees with it.

**Test.** `RemoteClockReadingTest`, and `QuorumClockTest` over a real connection.
