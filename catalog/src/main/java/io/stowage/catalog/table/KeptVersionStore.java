package io.stowage.catalog.table;

import io.stowage.catalog.codec.ImageProto;
import io.stowage.catalog.paging.PageKey;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.reply.EvictableVersion;
import io.stowage.catalog.reply.VersionDifference;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The definitions and files of kept versions, by the serial numbers of their entries in the
 * history.
 *
 * <p>A table's versions end oldest first. So a file need be held only by the newest kept version
 * that has it, and only once it has left the table. Keeping a version thus costs what was changed:
 *
 * <pre>
 * version                 its files   it holds
 * 1                       a           nothing
 * 2  INSERT               a b         a b, from the compaction on
 * 3  INSERT, compaction   d           d, from the replacement on. Nothing needs c.
 * 4  CREATE OR REPLACE    e
 * </pre>
 */
public final class KeptVersionStore {
  private static final PageKey VERSIONS = PageKey.section('d');
  private static final PageKey HELD_FILES = PageKey.section('h');

  private final PagedSortedMap pages;
  private final LiveFileIndex liveFiles;
  private final BiConsumer<Long, Runnable> changeOfFiles;

  /** {@code changeOfFiles} runs a change by which files of the given attempt may die. */
  KeptVersionStore(
      PagedSortedMap pages, LiveFileIndex liveFiles, BiConsumer<Long, Runnable> changeOfFiles) {
    this.pages = pages;
    this.liveFiles = liveFiles;
    this.changeOfFiles = changeOfFiles;
  }

  /**
   * Keeps a version whose files are still live, without the files of its second layouts.
   *
   * @return the size of the files that it holds, which are those that its successor lacks
   */
  public long keep(long serial, TableVersion version, Optional<TableVersion> successor) {
    pages.put(
        VERSIONS.and(serial),
        CompressedMessages.pack(
            TableVersionSetFormat.Encoder.version(
                version.withEmptyLayouts(version.declaredLayouts()))));
    return hold(
        serial, version, successor.map(version::ownFilesNotIn).orElseGet(version::ownFiles));
  }

  /** Has a table's newest kept version hold those of its files that a compaction has replaced. */
  public long holdReplaced(long serial, TableVersion before, TableVersion after) {
    StoredFileSet replaced = before.ownFilesNotIn(after);
    if (replaced.isEmpty()) {
      return 0;
    }
    TableVersion kept = version(serial);
    return hold(serial, kept, kept.ownFiles().among(replaced));
  }

  /** Ends the oldest kept version of a table. */
  public void release(long serial) {
    heldBy(serial)
        .positions()
        .forEach(
            (attempt, positions) ->
                changeOfFiles.accept(attempt, () -> liveFiles.kept().release(attempt, positions)));
    pages.remove(HELD_FILES.and(serial));
    pages.remove(VERSIONS.and(serial));
  }

  public TableVersion version(long serial) {
    Map<Long, AttemptFileGroup> groups = new HashMap<>();
    return TableVersionSetFormat.Decoder.version(
        read(VERSIONS.and(serial)).orElseThrow(),
        attempt -> groups.computeIfAbsent(attempt, this::liveGroup));
  }

  /** About what is stored for a version, before compression. It depends only on the state. */
  public long recordBytes(long serial) {
    long bytes = CompressedMessages.unpackedSize(pages.get(VERSIONS.and(serial)).orElseThrow());
    for (var held : heldBy(serial).positions().entrySet()) {
      AttemptFileGroup files = liveFiles.kept().get(held.getKey()).orElseThrow().files();
      bytes += files.heapBytes() * held.getValue().cardinality() / files.size();
    }
    return bytes;
  }

  /**
   * The files that a version holds on some workers, and that nothing but the history keeps.
   *
   * @param isCollected whether workers delete the files of an attempt once those are dead
   */
  public List<EvictableVersion.SharedFile> expendableFilesOf(
      long serial, Set<WorkerId> workers, LongPredicate isCollected) {
    List<EvictableVersion.SharedFile> found = new ArrayList<>();
    for (var held : heldBy(serial).positions().entrySet()) {
      if (!isCollected.test(held.getKey())) {
        continue;
      }
      KeptFileGroup group = liveFiles.kept().get(held.getKey()).orElseThrow();
      for (int index : held.getValue().stream().toArray()) {
        DataFile file = group.files().file(index);
        List<WorkerId> holders = file.holders().stream().filter(workers::contains).toList();
        if (!holders.isEmpty() && liveFiles.holdersInTables(file.id()).isEmpty()) {
          found.add(
              new EvictableVersion.SharedFile(
                  file.id(), group.versionsOf(index), file.size(), holders));
        }
      }
    }
    return found;
  }

  /** Whether ending kept versions could free a file on one of these workers. */
  public boolean holdsFilesOn(Collection<WorkerId> workers) {
    return !workers.isEmpty()
        && liveFiles.kept().attemptsOf(workers, 0, Long.MAX_VALUE).findAny().isPresent();
  }

  /** By how many bytes one version's own files exceed another's. Both must be live. */
  public long growth(Optional<TableVersion> before, TableVersion after) {
    return before
        .map(old -> bytes(after.ownFilesNotIn(old)) - bytes(old.ownFilesNotIn(after)))
        .orElseGet(() -> bytes(after.ownFiles()));
  }

  /** Empty if more than {@code mostFiles} differ. Both versions must be live. */
  public Optional<VersionDifference> difference(
      TableVersion before, TableVersion after, int mostFiles) {
    StoredFileSet lost = before.dataFilesUnlike(after, this::liveGroup);
    StoredFileSet gained = after.dataFilesUnlike(before, this::liveGroup);
    return MetadataSize.sum(lost.plus(gained).positions().values(), BitSet::cardinality) > mostFiles
        ? Optional.empty()
        : Optional.of(
            new VersionDifference(
                manifest(before, lost),
                manifest(after, gained),
                before.lineage() == after.lineage()));
  }

  public Optional<TableManifest> manifest(long serial) {
    return pages
        .get(VERSIONS.and(serial))
        .map(_ -> version(serial))
        .map(version -> manifest(version, version.files()));
  }

  private TableManifest manifest(TableVersion version, StoredFileSet wanted) {
    List<AttemptFileGroup> groups =
        Stream.of(wanted, version.deletionVectors().files())
            .flatMap(files -> files.positions().keySet().stream())
            .map(this::liveGroup)
            .toList();
    return TableVersionSet.EMPTY.with(groups).manifest(version.restrictedTo(wanted), _ -> false);
  }

  private long hold(long serial, TableVersion version, StoredFileSet files) {
    StoredFileSet held = heldBy(serial);
    StoredFileSet added = files.minus(held);
    if (added.isEmpty()) {
      return 0;
    }
    Map<Long, Map<FileId, FileId>> dataFiles = new HashMap<>();
    version
        .deletionVectors()
        .byDataFile()
        .forEach(
            (file, vector) ->
                dataFiles
                    .computeIfAbsent(vector.attempt(), _ -> new HashMap<>())
                    .put(vector, file));
    added
        .positions()
        .forEach(
            (attempt, positions) ->
                liveFiles
                    .kept()
                    .hold(
                        liveGroup(attempt), positions, dataFiles.getOrDefault(attempt, Map.of())));
    pages.put(
        HELD_FILES.and(serial),
        CompressedMessages.pack(
            ImageProto.TableVersionSet.TableVersion.newBuilder()
                .putAllMembers(TableVersionSetFormat.Encoder.bits(held.plus(added)))
                .build()));
    return bytes(added);
  }

  private StoredFileSet heldBy(long serial) {
    return read(HELD_FILES.and(serial))
        .map(held -> TableVersionSetFormat.Decoder.files(held.getMembersMap()))
        .orElse(StoredFileSet.EMPTY);
  }

  private Optional<ImageProto.TableVersionSet.TableVersion> read(PageKey key) {
    return pages
        .get(key)
        .map(
            packed ->
                CompressedMessages.unpack(
                    packed, ImageProto.TableVersionSet.TableVersion.getDefaultInstance()));
  }

  private long bytes(StoredFileSet files) {
    return files.bytes(this::liveGroup);
  }

  private AttemptFileGroup liveGroup(long attempt) {
    return liveFiles.group(attempt).orElseThrow();
  }
}
