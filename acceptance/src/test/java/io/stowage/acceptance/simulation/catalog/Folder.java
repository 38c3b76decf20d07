package io.stowage.acceptance.simulation.catalog;

/**
 * What a catalog member keeps on its disk: Raft's term, vote and log, and the state of the rejoin
 * protocol.
 */
record Folder(long term, int votedFor, Entry log, long promised, boolean blank) {
  static final int NOBODY = -1;
  static final Folder FOUNDED = new Folder(0, NOBODY, Entry.NONE, 0, false);
  static final Folder EMPTY = new Folder(0, NOBODY, Entry.NONE, 0, true);

  Folder inTerm(long next, int vote) {
    return new Folder(next, vote, log, promised, blank);
  }

  Folder withLog(Entry next) {
    return new Folder(term, votedFor, next, promised, blank);
  }

  Folder withCard(long epoch, boolean stillBlank) {
    return new Folder(term, votedFor, log, Math.max(promised, epoch), stillBlank);
  }
}
