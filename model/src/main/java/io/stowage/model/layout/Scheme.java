package io.stowage.model.layout;

import io.stowage.model.type.DataType;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which partition a row belongs to: a routing, and the bounds that cut its space into
 * intervals. Each bound starts a partition.
 *
 * <p>A range scheme may be <em>open</em>: it knows how many partitions it wants, and its bounds are
 * chosen from a sample when its rows have been produced. No row is ever routed by an open scheme.
 *
 * <p>The slices of a range table remember which bounds were added as it {@linkplain #grownAt grew}.
 * That changes no row's partition, but lets the older slices stay on their workers.
 *
 * <p>A table's slices, and the exchanges that follow them, name the {@link ColocationGroup} whose
 * workers they are on. That changes no row's partition either.
 *
 * <p>Not a record, because schemes of many bounds are hashed all through the search.
 */
public final class Scheme {
  private final Routing routing;
  private final List<RoutingPoint> bounds;
  private final int partitions;
  private final int hashCode;
  private final @Nullable Scheme original;
  private final ColocationGroup group;
  private final boolean followsWidth;

  private Scheme(Routing routing, List<RoutingPoint> bounds, int partitions) {
    this(routing, bounds, partitions, null, ColocationGroup.CLUSTER, false);
  }

  private Scheme(
      Routing routing,
      List<RoutingPoint> bounds,
      int partitions,
      @Nullable Scheme original,
      ColocationGroup group,
      boolean followsWidth) {
    this.group = group;
    this.followsWidth = followsWidth;
    this.original = original;
    this.routing = routing;
    this.bounds = routing instanceof Routing.Hash ? HashBounds.of(bounds) : List.copyOf(bounds);
    this.partitions = partitions;

    int middle = bounds.isEmpty() ? 0 : bounds.get(bounds.size() / 2).hashCode();
    this.hashCode = Objects.hash(routing, partitions, middle) + Long.hashCode(group.id());
  }

  /** A scheme with these bounds, which must ascend strictly. */
  public static Scheme of(Routing routing, List<RoutingPoint> bounds) {
    boolean even = bounds instanceof HashBounds hashes && hashes.isEven();
    for (int i = 1; i < bounds.size() && !even; i++) {
      if (routing.compare(bounds.get(i - 1), bounds.get(i)) >= 0) {
        throw new IllegalArgumentException("bounds must ascend, but bound " + i + " does not");
      }
    }
    return new Scheme(routing, bounds, bounds.size() + 1);
  }

  /** Hash partitions of equal size. If one count divides another, so do their partitions. */
  public static Scheme hash(List<DataType> keyTypes, int partitions) {
    return of(Routing.hash(keyTypes), evenHashBounds(partitions));
  }

  /** A range scheme whose bounds are still to be chosen; one partition needs none. */
  public static Scheme open(Routing.Range routing, int partitions) {
    return new Scheme(routing, List.of(), partitions);
  }

  /** Likewise, with a partition for each slice of whichever group it is in by then. */
  public static Scheme openForWidth(Routing.Range routing, int width) {
    return new Scheme(routing, List.of(), width, null, ColocationGroup.CLUSTER, width > 1);
  }

  /** Bounds at these hashes, which take no more memory than the array. */
  public static List<RoutingPoint> hashBounds(long[] hashes) {
    return HashBounds.of(hashes);
  }

  public static List<RoutingPoint> evenHashBounds(int partitions) {
    return HashBounds.even(partitions);
  }

  /** Whether it is a hash scheme whose bounds follow from their number. */
  public boolean isEvenHash() {
    return bounds instanceof HashBounds hashes && hashes.isEven();
  }

  public Routing routing() {
    return routing;
  }

  public List<RoutingPoint> bounds() {
    return bounds;
  }

  public int partitions() {
    return partitions;
  }

  public ColocationGroup group() {
    return group;
  }

  /** The same partitions, on the workers of a group. */
  public Scheme in(ColocationGroup other) {
    return group.equals(other)
        ? this
        : new Scheme(
            routing,
            bounds,
            partitions,
            original == null ? null : original.in(other),
            other,
            followsWidth);
  }

  /** Whether slices like these are on the workers of a group of this width. */
  public boolean liesIn(ColocationGroup other, int width) {
    return group.liesWith(other) && (routing instanceof Routing.Range || partitions == width);
  }

  /** Whether it is open, and its number of partitions was not declared. */
  public boolean followsWidth() {
    return followsWidth;
  }

  public boolean isOpen() {
    return partitions > bounds.size() + 1;
  }

  public RoutingInterval interval(int partition) {
    requireClosed();
    return new RoutingInterval(
        partition == 0 ? Optional.empty() : Optional.of(bounds.get(partition - 1)),
        partition == bounds.size() ? Optional.empty() : Optional.of(bounds.get(partition)));
  }

  public int partitionOf(RoutingPoint point) {
    requireClosed();
    int found = search(point);
    return found >= 0 ? found + 1 : -found - 1;
  }

  /** The partitions that overlap an interval of this scheme's space. */
  public IntStream partitionsOf(RoutingInterval interval) {
    int first = interval.from().map(this::partitionOf).orElse(0);
    int last = interval.to().map(this::boundsBefore).orElse(bounds.size());
    return IntStream.rangeClosed(first, last);
  }

  /** Whether each of this scheme's partitions lies within one of the other's. */
  public boolean refines(Scheme other) {
    if (equals(other)) {
      return true;
    }
    return routing.equals(other.routing)
        && !isOpen()
        && !other.isOpen()
        && partitions >= other.partitions
        && other.bounds.stream().allMatch(this::hasBound);
  }

  /** This scheme, cut at more points. */
  public Scheme cutAt(Collection<RoutingPoint> points) {
    requireClosed();
    if (points.stream().allMatch(this::hasBound)) {
      return this;
    }
    return through(routing, Stream.concat(bounds.stream(), points.stream())).in(group);
  }

  /** This scheme, cut at more points, which are not part of its {@link #original}. */
  public Scheme grownAt(Collection<RoutingPoint> points) {
    Scheme finer = cutAt(points);
    return finer.partitions == partitions
        ? this
        : new Scheme(routing, finer.bounds, finer.partitions, original(), group, false);
  }

  /** This scheme as it was before it first grew. */
  public Scheme original() {
    return original == null ? this : original;
  }

  /** Whether the bound that starts a partition was added by {@link #grownAt}. */
  public boolean startsAtAddedBound(int partition) {
    return original != null && partition > 0 && !original.hasBound(bounds.get(partition - 1));
  }

  /** The scheme that is cut at these points, which may repeat and come in any order. */
  public static Scheme through(Routing routing, Stream<RoutingPoint> points) {
    List<RoutingPoint> bounds =
        routing instanceof Routing.Hash
            ? HashBounds.of(points.mapToLong(RoutingPoint::hash).sorted().distinct().toArray())
            : List.copyOf(
                points.collect(Collectors.toCollection(() -> new TreeSet<>(routing::compare))));
    return new Scheme(routing, bounds, bounds.size() + 1);
  }

  private boolean hasBound(RoutingPoint point) {
    return search(point) >= 0;
  }

  private int boundsBefore(RoutingPoint point) {
    int found = search(point);
    return found >= 0 ? found : -found - 1;
  }

  private int search(RoutingPoint point) {
    return bounds instanceof HashBounds hashes
        ? hashes.search(point.hash())
        : Collections.binarySearch(bounds, point, routing::compare);
  }

  private void requireClosed() {
    if (isOpen()) {
      throw new IllegalStateException("the bounds of " + this + " have not been chosen yet");
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Scheme that
        && hashCode == that.hashCode
        && partitions == that.partitions
        && routing.equals(that.routing)
        && bounds.equals(that.bounds)
        && group.equals(that.group)
        && followsWidth == that.followsWidth
        && Objects.equals(original, that.original);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  @Override
  public String toString() {
    return (routing instanceof Routing.Hash ? "hash/" : "range/") + partitions;
  }
}
