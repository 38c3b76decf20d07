package io.stowage.acceptance.simulation.catalog;

/**
 * What a catalog member keeps on its disk: Raft's term, vote and log, and the state of the rejoin
 * protocol.
 */
record RaftPersistentState(
    long term, int votedFor, SimulatedLogEntry log, long promised, boolean blank) {
  static final int NOBODY = -1;
  static final RaftPersistentState FOUNDED =
      new RaftPersistentState(0, NOBODY, SimulatedLogEntry.NONE, 0, false);
  static final RaftPersistentState EMPTY =
      new RaftPersistentState(0, NOBODY, SimulatedLogEntry.NONE, 0, true);

  RaftPersistentState inTerm(long next, int vote) {
    return new RaftPersistentState(next, vote, log, promised, blank);
  }

  RaftPersistentState withLog(SimulatedLogEntry next) {
    return new RaftPersistentState(term, votedFor, next, promised, blank);
  }

  RaftPersistentState withPromisedEpoch(long epoch, boolean stillBlank) {
    return new RaftPersistentState(term, votedFor, log, Math.max(promised, epoch), stillBlank);
  }
}
