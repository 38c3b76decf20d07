package io.stowage.model.layout;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How a table is partitioned, and how each of its files is sorted. A partition may consist of
 * several such files (runs), so a reader that needs the order must merge them.
 */
public record Layout(
    TablePartitioning partitioning,
    List<SortField> order,
    Optional<Subpartitioning> subpartitioning) {
  public Layout {
    order = List.copyOf(order);
  }

  /** A layout without subpartitions. */
  public Layout(TablePartitioning partitioning, List<SortField> order) {
    this(partitioning, order, Optional.empty());
  }

  public Layout withPartitioning(TablePartitioning other) {
    return new Layout(other, order, subpartitioning);
  }

  /** The positions of the fields by which rows are partitioned, sorted or subpartitioned. */
  public Stream<Integer> keyFields() {
    List<Integer> partitionKeys =
        partitioning instanceof TablePartitioning.Partitioned routed ? routed.keys() : List.of();
    return Stream.of(
            partitionKeys.stream(),
            order.stream().map(SortField::field),
            subpartitioning.stream().flatMap(by -> by.fields().stream()))
        .flatMap(Function.identity());
  }

  /** What is left of it without the other fields. The kept ones stay at their positions. */
  public Layout withOnly(IntPredicate isKept) {
    return new Layout(
        partitioning instanceof TablePartitioning.Partitioned routed
                && !routed.keys().stream().allMatch(isKept::test)
            ? new TablePartitioning.Unpartitioned(
                routed.scheme().isOpen() ? routed.partitions() : routed.cuts().partitions())
            : partitioning,
        order.stream().takeWhile(key -> isKept.test(key.field())).toList(),
        subpartitioning.filter(by -> by.fields().stream().allMatch(isKept::test)));
  }

  /** The same layout, where its key fields are at other positions. */
  public Layout renumbered(IntUnaryOperator position) {
    return new Layout(
        partitioning instanceof TablePartitioning.Partitioned routed
            ? new TablePartitioning.Partitioned(
                routed.scheme(),
                routed.keys().stream().map(position::applyAsInt).toList(),
                routed.slices())
            : partitioning,
        order.stream()
            .map(key -> new SortField(position.applyAsInt(key.field()), key.direction()))
            .toList(),
        subpartitioning.map(by -> by.renumbered(position)));
  }

  /** Its partitioning, if that is by range. */
  public Optional<TablePartitioning.Partitioned> ranges() {
    return partitioning instanceof TablePartitioning.Partitioned partitioned
            && partitioned.scheme().routing() instanceof Routing.Range
        ? Optional.of(partitioned)
        : Optional.empty();
  }

  /** Whether its partitions, read one after another, can have the rows in the order of a query. */
  public boolean canHoldOrder() {
    if (subpartitioning.isPresent()) {
      return false;
    }
    if (!(partitioning instanceof TablePartitioning.Partitioned routed)) {
      return true;
    }
    return routed.scheme().routing() instanceof Routing.Range range
        && !order.isEmpty()
        && IntStream.range(0, Math.min(order.size(), routed.keys().size()))
            .allMatch(
                i ->
                    order
                        .get(i)
                        .equals(new SortField(routed.keys().get(i), range.directions().get(i))));
  }

  /** Its slices, if it is partitioned. */
  public Optional<Scheme> slices() {
    return partitioning instanceof TablePartitioning.Partitioned partitioned
        ? Optional.of(partitioned.slices())
        : Optional.empty();
  }

  /**
   * This layout in a group of this width, unless it is on that group's workers and at least as
   * wide.
   */
  public Layout following(ColocationGroup group, int width) {
    return partitioning instanceof TablePartitioning.Partitioned own
            && !own.slices().liesIn(group, Math.max(width, own.slices().partitions()))
        ? withPartitioning(own.in(group, width))
        : this;
  }
}
