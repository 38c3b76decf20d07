package io.stowage.catalog.rejoin;

/**
 * The term and index of a log's last entry. Positions are ordered as Raft orders the logs of
 * candidates.
 */
public record Position(long term, long index) implements Comparable<Position> {
  public static final Position EMPTY = new Position(0, -1);

  public boolean reaches(Position other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
