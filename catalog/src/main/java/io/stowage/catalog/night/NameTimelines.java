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
    } else if (last.filter(it -> it.step().equals(StepId.NOBODY) && it.original().isEmpty())
        .isPresent()) {
      store.put(name, last.get().then(write));
    } else if (last.isPresent()) {
      add(name, write);
    }
  }

  /** Gives a timeline another end. {@code found} is the state that was published until now. */
  void rewrite(String name, long from, String found, List<NameWrite> writes) {
    unlisted(name, found).ifPresent(gap -> store.put(name, gap));
    store.writes(name, from).toList().forEach(old -> store.remove(name, old));
    writes.forEach(write -> add(name, write));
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
