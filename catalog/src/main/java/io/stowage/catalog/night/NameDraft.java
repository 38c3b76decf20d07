package io.stowage.catalog.night;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.model.schema.WriteExtent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What an open transaction has done to one name.
 *
 * @param state that which the name has within the transaction
 * @param writes for the timeline, once the transaction commits
 */
record NameDraft(String name, String state, List<NameWrite> writes, Optional<Rewinding> rewinding) {
  /**
   * How a branch has put the name back.
   *
   * @param from the first of the timeline's writes that the draft's take the place of
   * @param position that of the latest rewind
   * @param hidden the units that lack the writes from that position on, unless those were carried
   * @param carried the positions of those that were
   * @param mayPublish false if the user may only read what has been put back
   * @param isWritten whether its rows or definition may have changed since the latest rewind
   * @param rows the reply to the latest carry that needed any
   * @param copiedThrough the position of the last write that was published at the latest rewind
   */
  record Rewinding(
      long from,
      long position,
      String revision,
      Set<Long> hidden,
      List<Long> carried,
      boolean mayPublish,
      boolean isWritten,
      Optional<NightReply.RowsToCarry> rows,
      long copiedThrough) {
    Rewinding {
      hidden = ImmutableSortedSet.copyOf(hidden);
    }

    /** One that cannot catch up with later appends. */
    Rewinding(
        long from,
        long position,
        String revision,
        Set<Long> hidden,
        List<Long> carried,
        boolean mayPublish,
        boolean isWritten,
        Optional<NightReply.RowsToCarry> rows) {
      this(from, position, revision, hidden, carried, mayPublish, isWritten, rows, 0);
    }

    Rewinding written(Set<Long> replaced) {
      return new Rewinding(
          from,
          position,
          revision,
          Sets.union(hidden, replaced),
          carried,
          mayPublish,
          true,
          rows,
          copiedThrough);
    }

    Rewinding carrying(long write, boolean isAllowed, Optional<NightReply.RowsToCarry> asRows) {
      return new Rewinding(
          from,
          position,
          revision,
          hidden,
          Stream.concat(carried.stream(), Stream.of(write)).toList(),
          mayPublish && isAllowed,
          true,
          asRows.or(() -> rows),
          copiedThrough);
    }
  }

  /** With one more write, which joins the last if they are new and have one author. */
  NameDraft then(NameWrite write, Optional<Rewinding> next) {
    List<NameWrite> all = new ArrayList<>(writes);
    all.add(
        write.at() == 0 && ownWriteOf(write.step()).isPresent()
            ? all.removeLast().then(write)
            : write);
    return new NameDraft(name, write.after(), all, next);
  }

  /**
   * With a write that changes nothing, and only gives the name's state its place in the timeline.
   */
  NameDraft unwritten() {
    return then(
        new NameWrite(
            0,
            new NameWrite.WriteAuthor(StepId.NOBODY, 0, 0, false),
            new NameWrite.StateChange(state, state),
            WriteExtent.NONE,
            TouchedUnits.NONE,
            Optional.empty(),
            ByteString.EMPTY),
        rewinding);
  }

  /** A write has no position until it is published. */
  Optional<NameWrite> ownWriteOf(StepId step) {
    return writes.reversed().stream()
        .findFirst()
        .filter(last -> last.at() == 0 && last.step().equals(step));
  }
}
