package io.stowage.catalog.night;

import com.google.protobuf.ByteString;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.ReceiptWriter;
import io.stowage.model.schema.WriteExtent;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads and extends the timelines of names, whose entries are {@link NameWrite}s. */
record NameTimelines(NightStore store, Namespace published) {
  boolean isWatched(String name) {
    return store.lastWrite(name).isPresent();
  }

  String stateOf(String name) {
    return new ReceiptWriter(published).stateOf(name);
  }

  /** The writes from a position on, in the units that the table has now. */
  List<NameWrite> read(String name, long from) {
    Stream<NameWrite> stored = store.writes(name, from);
    if (NameWrite.isOutside(name)) {
      return stored.toList();
    }

    return Stream.concat(
            stored, unlisted(name, stateOf(name)).stream().filter(write -> write.at() >= from))
        .map(units().inUnitsOf(published.objects().tables().table(published.keyOf(name))))
        .toList();
  }

  TableUnits units() {
    return new TableUnits(published.objects());
  }

  String revisionOf(String name) {
    return NameWrite.revisionOf(
        unlisted(name, stateOf(name)).or(() -> store.lastWrite(name)).stream().toList());
  }

  /** Adds a write that has just been published. */
  void append(String name, NameWrite write) {
    if (write.step().equals(StepId.NOBODY) && write.before().equals(write.after())) {
      return;
    }
    unlisted(name, write.before()).ifPresent(gap -> store.put(name, gap));
    Optional<NameWrite> last = store.lastWrite(name);
    if (!write.step().equals(StepId.NOBODY)) {
      add(name, write);
    } else if (last.filter(it -> mayJoin(name, it, write)).isPresent()) {
      NameWrite joined = last.get().then(write);
      store.put(name, joined);
      store
          .writeBefore(name, joined.at())
          .filter(it -> isCareful() && mayJoin(name, it, joined))
          .ifPresent(
              earlier -> {
                store.remove(name, joined);
                store.put(name, earlier.then(joined));
              });
    } else if (last.isPresent()) {
      add(name, write);
    }
  }

  /**
   * Writes outside nights share an entry. But a mend must be able to tell the appends that have
   * come since its plan, so those join neither an edit nor the end of a timeline that is copied.
   * Nothing joins a RESTORE, which a night may take back only if nobody has written since.
   */
  private boolean mayJoin(String name, NameWrite first, NameWrite next) {
    return first.step().equals(StepId.NOBODY)
        && first.original().isEmpty()
        && !first.isRestore()
        && !(isCareful()
            && next.onlyAppends()
            && (!first.onlyAppends() || store.copiedThrough(name) == first.at()));
  }

  /** Whether the name has at most been appended to, since a revision that had a position. */
  boolean isOnlyAppendedTo(String name, long position, String revision) {
    if (revision.equals(revisionOf(name))) {
      return true;
    }
    List<NameWrite> since =
        !isCareful() || position == NameWrite.END
            ? List.of()
            : read(name, position).stream().dropWhile(it -> !it.wasLastAt(revision)).toList();
    return !since.isEmpty()
        && since.stream()
            .allMatch(it -> it.onlyAppends() || NameWrite.revisionOf(List.of(it)).equals(revision));
  }

  /** Keeps later appends out of the last entry, and returns its position. */
  long noteCopied(String name) {
    long last = store.lastWrite(name).map(NameWrite::at).orElse(0L);
    if (last != 0) {
      store.putCopiedThrough(name, last);
    }
    return last;
  }

  boolean isCareful() {
    return published.objects().mendsCarefully();
  }

  /** Gives a timeline another end. {@code found} is the state that was published until now. */
  void rewrite(String name, long from, String found, List<NameWrite> writes) {
    unlisted(name, found).ifPresent(gap -> store.put(name, gap));
    store.writes(name, from).toList().forEach(old -> store.remove(name, old));
    writes.forEach(write -> add(name, write));
    // The next mend must keep what this one has kept.
    store.redesigns(0, name).stream()
        .filter(it -> it.at() > from)
        .forEach(it -> store.put(0, it.placedAt(published.objects().sequence().getAsLong())));
  }

  /** The position after each is left for a write that goes unlisted. */
  void add(String name, NameWrite write) {
    store.put(name, write.placedAt(published.objects().sequence().getAsLong()));
    var _ = published.objects().sequence().getAsLong();
  }

  /** Stands for whatever has changed a name without being noted, such as a CASCADE. */
  private Optional<NameWrite> unlisted(String name, String state) {
    return store
        .lastWrite(name)
        .filter(last -> !last.after().equals(state))
        .map(
            last ->
                new NameWrite(
                    last.at() + 1,
                    new NameWrite.WriteAuthor(StepId.NOBODY, 0, last.at() + 1, false),
                    new NameWrite.StateChange(last.after(), state),
                    WriteExtent.DEFINITION,
                    TouchedUnits.WHOLE,
                    Optional.empty(),
                    ByteString.EMPTY));
  }
}
