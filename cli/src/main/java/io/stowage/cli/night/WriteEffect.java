package io.stowage.cli.night;

import com.google.common.collect.Sets;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.model.schema.WriteExtent;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All that one job does to one object.
 *
 * @param subpartitions the values of those that it replaces, which are known once it has run
 * @param appendedTo likewise of those to which it appends
 */
record WriteEffect(Set<WriteExtent> extents, Set<String> subpartitions, Set<String> appendedTo) {
  static final WriteEffect NONE = new WriteEffect(Set.of(), Set.of(), Set.of());
  private static final String ANYWHERE = "*";

  static WriteEffect of(WriteExtent extent) {
    return extent == WriteExtent.NONE
        ? NONE
        : new WriteEffect(
            Set.of(extent), Set.of(), extent == WriteExtent.APPEND ? Set.of(ANYWHERE) : Set.of());
  }

  /** From the extent in a receipt. */
  static WriteEffect parse(String extent) {
    if (extent.startsWith(JobReceipt.APPEND_TO)) {
      String value = extent.substring(JobReceipt.APPEND_TO.length());
      return new WriteEffect(
          Set.of(WriteExtent.APPEND), Set.of(), Set.of(JobReceipt.SUBPARTITION + value));
    }
    return extent.startsWith(JobReceipt.SUBPARTITION)
        ? new WriteEffect(Set.of(WriteExtent.SUBPARTITION), Set.of(extent), Set.of())
        : of(WriteExtent.parse(extent).orElse(WriteExtent.DEFINITION));
  }

  WriteEffect and(WriteEffect other) {
    return new WriteEffect(
        Set.copyOf(Sets.union(extents, other.extents)),
        Set.copyOf(Sets.union(subpartitions, other.subpartitions)),
        Set.copyOf(Sets.union(appendedTo, other.appendedTo)));
  }

  /** What an IF NOT EXISTS comes to. */
  WriteEffect given(boolean exists) {
    if (!has(WriteExtent.IF_MISSING)) {
      return this;
    }
    return new WriteEffect(
            Sets.difference(extents, Set.of(WriteExtent.IF_MISSING)), subpartitions, appendedTo)
        .and(exists ? NONE : of(WriteExtent.OBJECT));
  }

  boolean has(WriteExtent extent) {
    return extents.contains(extent);
  }

  boolean keepsContents() {
    return extents.isEmpty();
  }

  /** Whether none of the rows that it finds are left. */
  boolean resets() {
    return has(WriteExtent.OBJECT) || has(WriteExtent.ALL_ROWS);
  }

  boolean discards() {
    return extents.stream().anyMatch(WriteExtent::discards);
  }

  /** Whether a second run would add to what the first has done. */
  boolean accumulates() {
    return !keepsContents() && !resets() && !isOnly(WriteExtent.SUBPARTITION);
  }

  /** Whether a second run needs more undone than the rows of the first. */
  boolean altersDefinition() {
    return has(WriteExtent.DEFINITION) && !has(WriteExtent.OBJECT);
  }

  boolean isOnly(WriteExtent extent) {
    return extents.equals(Set.of(extent));
  }

  boolean loads() {
    return has(WriteExtent.APPEND) || has(WriteExtent.SUBPARTITION);
  }

  /** Whether it does nothing but to replace subpartitions, and perhaps to append. */
  private boolean discardsOnlySubpartitions() {
    return has(WriteExtent.SUBPARTITION) && onlyLoads();
  }

  private boolean onlyLoads() {
    return Set.of(WriteExtent.APPEND, WriteExtent.SUBPARTITION).containsAll(extents);
  }

  /** All the subpartitions that it changes, if those are known. */
  Optional<Set<String>> touched() {
    return onlyLoads()
            && !appendedTo.contains(ANYWHERE)
            && has(WriteExtent.SUBPARTITION) != subpartitions.isEmpty()
        ? Optional.of(Sets.union(subpartitions, appendedTo))
        : Optional.empty();
  }

  /** Whether the two are known to change different subpartitions. */
  boolean isApartFrom(WriteEffect other) {
    return touched()
        .flatMap(own -> other.touched().map(it -> Collections.disjoint(own, it)))
        .orElse(false);
  }

  /** Whether it is known to remove none of the rows that another has written. */
  boolean spares(WriteEffect other) {
    return discardsOnlySubpartitions()
        && !subpartitions.isEmpty()
        && other.touched().filter(it -> Collections.disjoint(subpartitions, it)).isPresent();
  }

  /**
   * Whether it is known to leave nothing of another, since it replaces all that one has changed.
   */
  boolean covers(WriteEffect other) {
    return !other.keepsContents() && other.touched().filter(subpartitions::containsAll).isPresent();
  }

  private boolean replacesOtherSubpartitionsThan(WriteEffect other) {
    return Stream.of(this, other)
            .allMatch(it -> it.isOnly(WriteExtent.SUBPARTITION) && !it.subpartitions.isEmpty())
        && Collections.disjoint(subpartitions, other.subpartitions);
  }

  /** Whether a later write would have to be made again, if this one were made after it. */
  boolean disturbs(WriteEffect later) {
    if (keepsContents() || later.keepsContents()) {
      return has(WriteExtent.OBJECT);
    }
    return !(isOnly(WriteExtent.APPEND) && later.isOnly(WriteExtent.APPEND))
        && !replacesOtherSubpartitionsThan(later);
  }
}
