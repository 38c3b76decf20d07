package io.stowage.catalog.nightrecord;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.WriteExtent;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One entry of a name's timeline. From the time that a night first writes a name, the catalog lists
 * all writes to it, so that applying them in order gives what the name means now. Neighbouring
 * writes outside nights share an entry. A mend rewrites the end of the list.
 *
 * @param at rises along the timeline, and is a number of the catalog's sequence
 * @param states as in a receipt. A state within a mend was never published.
 * @param extent SUBPARTITION, ALL_ROWS and OBJECT only if the write is known not to have used what
 *     it replaced
 * @param original the published states between which it was made, if a mend has carried it over
 * @param replacedDefinition of the view or schema that had the name, since no history keeps that
 * @param restored the state to which a RESTORE has taken the table back, {@link #DROPPED}, or else
 *     empty
 * @param changesConstraints whether a replacement has left the table with other keys, CHECKs or
 *     indexes, which the next one inherits
 */
public record NameWrite(
    long at,
    WriteAuthor author,
    StateChange states,
    WriteExtent extent,
    TouchedUnits units,
    Optional<StateChange> original,
    ByteString replacedDefinition,
    String restored,
    boolean changesConstraints) {
  /** What a DROP has as its {@code restored}, by which it differs from a RENAME. */
  public static final String DROPPED = "dropped";

  /** The position after all writes. */
  public static final long END = Long.MAX_VALUE;

  /**
   * {@code doneAt} is when it was first published, and {@code asIs} if the user has let it pass the
   * writes before it.
   */
  public record WriteAuthor(StepId step, long job, long doneAt, boolean asIs) {}

  /** The states on both sides of a write. */
  public record StateChange(String before, String after) {}

  /** Any write but a RESTORE or a DROP. */
  public NameWrite(
      long at,
      WriteAuthor author,
      StateChange states,
      WriteExtent extent,
      TouchedUnits units,
      Optional<StateChange> original,
      ByteString replacedDefinition) {
    this(at, author, states, extent, units, original, replacedDefinition, "", false);
  }

  /** The first part of a state, which is the id of its object if it tells that. */
  public static long idIn(String state) {
    int digits = CharMatcher.inRange('0', '9').negate().indexIn(state + ".");
    return digits == 0 ? ObjectIds.NONE : Long.parseLong(state, 0, digits, 10);
  }

  public static boolean isOutside(String name) {
    return JobReceipt.isExport(name) || name.startsWith(JobReceipt.OUTSIDE);
  }

  /** A text that changes whenever a timeline does. */
  public static String revisionOf(List<NameWrite> timeline) {
    return timeline.isEmpty() ? "none" : timeline.getLast().at + ":" + timeline.getLast().after();
  }

  /** Whether it was the last write at a revision, although others may have joined it since. */
  public boolean wasLastAt(String revision) {
    return revision.startsWith(at + ":");
  }

  public String before() {
    return states.before;
  }

  public String after() {
    return states.after;
  }

  public StepId step() {
    return author.step;
  }

  /** Whether what it leaves does not depend on the rows that it found. */
  public boolean startsAfresh() {
    return extent == WriteExtent.OBJECT || extent == WriteExtent.ALL_ROWS;
  }

  public boolean isRestore() {
    return !restored.isEmpty() && !restored.equals(DROPPED);
  }

  /** Whether it may have changed more than rows. */
  public boolean redefines() {
    return extent == WriteExtent.OBJECT || extent == WriteExtent.DEFINITION;
  }

  /** Whether it has done nothing but add rows. */
  public boolean onlyAppends() {
    return extent == WriteExtent.APPEND && units.edited().isEmpty();
  }

  public NameWrite with(WriteExtent other) {
    return new NameWrite(
        at,
        author,
        states,
        other,
        units,
        original,
        replacedDefinition,
        restored,
        changesConstraints);
  }

  public NameWrite placedAt(long other) {
    return new NameWrite(
        other,
        author,
        states,
        extent,
        units,
        original,
        replacedDefinition,
        restored,
        changesConstraints);
  }

  public NameWrite between(String before, String after) {
    return new NameWrite(
        at,
        author,
        new StateChange(before, after),
        extent,
        units,
        original,
        replacedDefinition,
        restored,
        changesConstraints);
  }

  public NameWrite replacing(ByteString definition) {
    return new NameWrite(
        at, author, states, extent, units, original, definition, restored, changesConstraints);
  }

  public NameWrite with(TouchedUnits other) {
    return new NameWrite(
        at,
        author,
        states,
        extent,
        other,
        original,
        replacedDefinition,
        restored,
        changesConstraints);
  }

  public NameWrite with(WriteAuthor other) {
    return new NameWrite(
        at,
        other,
        states,
        extent,
        units,
        original,
        replacedDefinition,
        restored,
        changesConstraints);
  }

  /** One write with the effect of this and the next. */
  public NameWrite then(NameWrite next) {
    return new NameWrite(
        at,
        next.author,
        new StateChange(before(), next.after()),
        extentWith(next),
        units.then(next.units),
        Optional.empty(),
        replacedDefinition,
        next.restored.isEmpty() ? restored : next.restored,
        changesConstraints || next.changesConstraints);
  }

  private WriteExtent extentWith(NameWrite next) {
    Set<WriteExtent> both = EnumSet.of(extent, next.extent);
    if (extent == WriteExtent.OBJECT
        || (next.extent == WriteExtent.OBJECT && extent != WriteExtent.DEFINITION)) {
      return WriteExtent.OBJECT;
    }
    return Stream.of(
            WriteExtent.DEFINITION,
            WriteExtent.ALL_ROWS,
            WriteExtent.EDIT,
            WriteExtent.SUBPARTITION,
            WriteExtent.APPEND)
        .filter(both::contains)
        .findFirst()
        .orElse(WriteExtent.NONE);
  }
}
