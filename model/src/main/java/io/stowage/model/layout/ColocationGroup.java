package io.stowage.model.layout;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The workers on which tables that are used together lie. A group divides the hash space into equal
 * slices, and names a copyset for each by a point on the cluster's ring of copysets. A slice with
 * its copyset is a <em>placement group</em>.
 *
 * <p>Widths are powers of two until the group spans the cluster. When a group widens, the first
 * half of each slice stays where it is:
 *
 * <pre>
 *   width 2   | a             | b             |
 *   width 4   | a     | c     | b     | d     |
 * </pre>
 *
 * <p>A group is a value that each of its tables stores with its slices, so there is no list of
 * groups that could disagree with the tables, and a layout version covers it. While a group widens,
 * its tables have values with the same id and different widths.
 *
 * @param points the upper halves of the points. None if the group spans the cluster: each slice
 *     then lies at its own position on the ring.
 * @param ownSlices the width of a group that spans the cluster with more or fewer slices than it;
 *     otherwise 0
 * @param declared whether somebody gave it this width by hand, so that it is never narrowed
 */
public record ColocationGroup(long id, List<Integer> points, int ownSlices, boolean declared) {
  /** The group of all tables of a small cluster, and of those from before cluster version 6. */
  public static final ColocationGroup CLUSTER = new ColocationGroup(0, List.of());

  public ColocationGroup {
    points = List.copyOf(points);
    if (Integer.bitCount(points.size()) > 1) {
      throw new IllegalArgumentException(
          "a group's width must be a power of two, but is " + points.size());
    }
  }

  public ColocationGroup(long id, List<Integer> points) {
    this(id, points, 0, false);
  }

  public ColocationGroup withId(long other) {
    return new ColocationGroup(other, points, ownSlices, declared);
  }

  /** The same, with a width that was given by hand. {@link #CLUSTER} has no other to take. */
  public ColocationGroup asDeclared() {
    return equals(CLUSTER) ? this : new ColocationGroup(id, points, ownSlices, true);
  }

  public boolean spansCluster() {
    return points.isEmpty();
  }

  /** Whether its new tables get whatever slices the cluster has by then. */
  public boolean hasClustersSlices() {
    return spansCluster() && ownSlices == 0;
  }

  /** How many slices it has, on a cluster of so many. */
  public int width(int clusterSlices) {
    return hasClustersSlices() ? clusterSlices : Math.max(ownSlices, points.size());
  }

  /** The point on the ring of the copyset of one of its slices. */
  public long point(int slice) {
    return (long) points.get(slice) << Integer.SIZE;
  }

  /** The same slices, all so much further along the ring. */
  public ColocationGroup shiftedBy(int shift) {
    return shift == 0
        ? this
        : new ColocationGroup(
            id, points.stream().map(point -> point + shift).toList(), ownSlices, declared);
  }

  /** Whether equal slices of both groups are on the same workers. */
  public boolean liesWith(ColocationGroup other) {
    return points.equals(other.points);
  }

  /**
   * Whether it is the other group, or a wider version in which every slice of that starts where it
   * did.
   */
  public boolean refines(ColocationGroup other) {
    return id == other.id
        && !other.spansCluster()
        && points.size() >= other.points.size()
        && IntStream.range(0, other.points.size())
            .allMatch(
                i ->
                    other
                        .points
                        .get(i)
                        .equals(points.get(i * (points.size() / other.points.size()))));
  }

  /** As users see it: its id and its width, such as {@code 5f3a9c01/16}. */
  public String name() {
    return hasClustersSlices() ? "cluster" : "%08x/%d".formatted(id >>> Integer.SIZE, width(0));
  }
}
