package io.stowage.iceberg;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.SeekableByteArrayInput;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.jspecify.annotations.Nullable;

/** Finds manifests and their lists that are cut off. Avro takes an early end for the end. */
final class ManifestCheck {
  /** The bytes after which the Avro libraries of Java, and of Python and Rust, end a block. */
  private static final List<Integer> BLOCK_LIMITS = List.of(64_000, 16_000);

  private ManifestCheck() {}

  /** Throws unless the list ends with a whole block, and lacks none that the snapshot needs. */
  static void requireWhole(@Nullable Snapshot snapshot, FileIO files) {
    if (snapshot == null || snapshot.manifestListLocation() == null) {
      return;
    }
    String url = snapshot.manifestListLocation();
    InputFile list = files.newInputFile(url);
    long dataFiles = totalOf(snapshot, SnapshotSummary.TOTAL_DATA_FILES_PROP);
    requireEntries(list, dataFiles > 0 ? 1 : 0);
    long listed =
        snapshot.allManifests(files).stream()
            .mapToLong(it -> atMost(it.addedFilesCount()) + atMost(it.existingFilesCount()))
            .sum();
    // Totals are carried from one snapshot to the next, so one writer's mistake stays in them.
    if (listed < dataFiles + totalOf(snapshot, SnapshotSummary.TOTAL_DELETE_FILES_PROP)
        && endsWithFullBlock(list)) {
      throw LocationFileIo.cutOff(url);
    }
  }

  private static long totalOf(Snapshot snapshot, String property) {
    return Optional.ofNullable(snapshot.summary())
        .map(summary -> summary.get(property))
        .map(Longs::tryParse)
        .orElse(0L);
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
