package io.stowage.catalog.rejoin;

/**
 * The term and index of a log's last entry. Positions are ordered as Raft orders the logs of
 * candidates.
 */
public record RaftLogPosition(long term, long index) implements Comparable<RaftLogPosition> {
  public static final RaftLogPosition EMPTY = new RaftLogPosition(0, -1);

  public boolean reaches(RaftLogPosition other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(RaftLogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
