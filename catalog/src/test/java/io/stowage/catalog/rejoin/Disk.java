package io.stowage.catalog.rejoin;

import java.util.List;

/**
 * What a simulated member stores.
 *
 * @param log the term of each entry
 */
record Disk(long term, int votedFor, List<Long> log, long promised, boolean blank) {
  static final int NOBODY = -1;
  static final Disk FOUNDED = new Disk(0, NOBODY, List.of(), 0, false);
  static final Disk EMPTY = new Disk(0, NOBODY, List.of(), 0, true);

  Position end() {
    return log.isEmpty() ? Position.EMPTY : new Position(log.getLast(), log.size() - 1);
  }

  Disk inTerm(long next, int vote) {
    return new Disk(next, vote, log, promised, blank);
  }

  Disk withLog(List<Long> entries) {
    return new Disk(term, votedFor, List.copyOf(entries), promised, blank);
  }

  Disk withCard(long epoch, boolean stillBlank) {
    return new Disk(term, votedFor, log, Math.max(promised, epoch), stillBlank);
  }
}
