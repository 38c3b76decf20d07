package io.stowage.iceberg;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.SeekableByteArrayInput;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.InputFile;
import org.jspecify.annotations.Nullable;

/** Finds manifests and their lists that are cut off. Avro takes an early end for the end. */
final class ManifestCheck {
  /** The bytes after which the Avro libraries of Java, and of Python and Rust, end a block. */
  private static final List<Integer> BLOCK_LIMITS = List.of(64_000, 16_000);

  private ManifestCheck() {}

  /** Throws unless the list ends with a whole block, and lacks none that the snapshot needs. */
  static void requireWhole(@Nullable Snapshot snapshot, Table table) {
    if (snapshot == null || snapshot.manifestListLocation() == null) {
      return;
    }
    String url = snapshot.manifestListLocation();
    InputFile list = table.io().newInputFile(url);
    long dataFiles = sumOf(snapshot, SnapshotSummary.TOTAL_DATA_FILES_PROP);
    requireEntries(list, dataFiles > 0 ? 1 : 0);
    long total = dataFiles + sumOf(snapshot, SnapshotSummary.TOTAL_DELETE_FILES_PROP);
    long listed = filesOf(snapshot, table);
    if (dataFiles > 0 && listed >= total) {
      return;
    }
    // Totals are carried from one snapshot to the next, so one writer's mistake stays in them.
    if (listed < fewestFilesOf(snapshot, table) || (listed < total && endsWithFullBlock(list))) {
      throw LocationFileIo.cutOff(url);
    }
  }

  private static long filesOf(Snapshot snapshot, Table table) {
    return snapshot.allManifests(table.io()).stream()
        .mapToLong(it -> atMost(it.addedFilesCount()) + atMost(it.existingFilesCount()))
        .sum();
  }

  /** Those that it has added, and those of its parent that it is known to have kept. */
  private static long fewestFilesOf(Snapshot snapshot, Table table) {
    long added =
        sumOf(snapshot, SnapshotSummary.ADDED_FILES_PROP, SnapshotSummary.ADDED_DELETE_FILES_PROP);
    long removed =
        sumOf(
            snapshot,
            SnapshotSummary.DELETED_FILES_PROP,
            SnapshotSummary.REMOVED_DELETE_FILES_PROP);
    if (removed == 0 && !DataOperations.APPEND.equals(snapshot.operation())) {
      return added;
    }
    long listedAsRemoved =
        snapshot.allManifests(table.io()).stream()
            .filter(it -> Objects.equals(it.snapshotId(), snapshot.snapshotId()))
            .mapToLong(it -> atMost(it.deletedFilesCount()))
            .sum();
    return added + Math.max(0, filesOfParent(snapshot, table) - Math.max(removed, listedAsRemoved));
  }

  /** Zero if that is not known. */
  private static long filesOfParent(Snapshot snapshot, Table table) {
    try {
      return Optional.ofNullable(snapshot.parentId())
          .map(id -> table.snapshot(id))
          .map(parent -> filesOf(parent, table))
          .filter(files -> files < Integer.MAX_VALUE)
          .orElse(0L);
    } catch (RuntimeException _) {
      // It may be expired at any moment, and this snapshot does not need it.
      return 0;
    }
  }

  private static long sumOf(Snapshot snapshot, String... properties) {
    Map<String, String> summary = Objects.requireNonNullElse(snapshot.summary(), Map.of());
    return Stream.of(properties)
        .flatMap(property -> Stream.ofNullable(Longs.tryParse(summary.getOrDefault(property, ""))))
        .mapToLong(Long::longValue)
        .sum();
  }

  /** Format version 1 need not have counts. */
  private static long atMost(@Nullable Integer count) {
    return Objects.requireNonNullElse(count, Integer.MAX_VALUE);
  }

  /** Every block but the last has just passed a limit, and the last one hardly ever has. */
  private static boolean endsWithFullBlock(InputFile file) {
    try (var stream = file.newStream();
        var blocks = new DataFileStream<>(stream, new GenericDatumReader<>())) {
      boolean isFull = false;
      while (blocks.hasNext()) {
        long entries = blocks.getBlockCount();
        int bytes = blocks.nextBlock().remaining();
        isFull =
            BLOCK_LIMITS.stream()
                .anyMatch(limit -> bytes >= limit && bytes - limit < 2L * bytes / entries);
      }
      return isFull;
    } catch (IOException e) {
      throw new UncheckedIOException(file.location() + " is damaged", e);
    }
  }

  /** A manifest of a table that has been moved may be whole, and yet shorter than its list says. */
  static void requireWhole(ManifestFile manifest, InputFile file) {
    if (file.getLength() < manifest.length()) {
      long entries =
          Stream.of(
                  manifest.addedFilesCount(),
                  manifest.existingFilesCount(),
                  manifest.deletedFilesCount())
              .mapToLong(ManifestCheck::atMost)
              .sum();
      requireEntries(file, entries);
    }
  }

  private static void requireEntries(InputFile file, long fewest) {
    String url = file.location();
    try (var stream = file.newStream();
        var bytes = new SeekableByteArrayInput(stream.readAllBytes());
        var blocks = new DataFileReader<>(bytes, new GenericDatumReader<>())) {
      if (Iterators.size(blocks) < fewest || blocks.previousSync() != bytes.length()) {
        throw LocationFileIo.cutOff(url);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(url + " is damaged", e);
    }
  }
}
