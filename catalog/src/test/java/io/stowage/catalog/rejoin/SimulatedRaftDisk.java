package io.stowage.catalog.rejoin;

import java.util.List;

/**
 * What a simulated member stores.
 *
 * @param log the term of each entry
 */
record SimulatedRaftDisk(long term, int votedFor, List<Long> log, long promised, boolean blank) {
  static final int NOBODY = -1;
  static final SimulatedRaftDisk FOUNDED = new SimulatedRaftDisk(0, NOBODY, List.of(), 0, false);
  static final SimulatedRaftDisk EMPTY = new SimulatedRaftDisk(0, NOBODY, List.of(), 0, true);

  RaftLogPosition end() {
    return log.isEmpty()
        ? RaftLogPosition.EMPTY
        : new RaftLogPosition(log.getLast(), log.size() - 1);
  }

  SimulatedRaftDisk inTerm(long next, int vote) {
    return new SimulatedRaftDisk(next, vote, log, promised, blank);
  }

  SimulatedRaftDisk withLog(List<Long> entries) {
    return new SimulatedRaftDisk(term, votedFor, List.copyOf(entries), promised, blank);
  }

  SimulatedRaftDisk withMetadata(long epoch, boolean stillBlank) {
    return new SimulatedRaftDisk(term, votedFor, log, Math.max(promised, epoch), stillBlank);
  }
}
