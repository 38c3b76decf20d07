package io.stowage.iceberg;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileReader;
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
  private ManifestCheck() {}

  /** Throws unless the list ends with a whole block, and has one if the snapshot has files. */
  static void requireWhole(@Nullable Snapshot snapshot, FileIO files) {
    if (snapshot == null || snapshot.manifestListLocation() == null) {
      return;
    }
    String url = snapshot.manifestListLocation();
    boolean hasFiles =
        !Objects.requireNonNullElse(snapshot.summary(), Map.<String, String>of())
            .getOrDefault(SnapshotSummary.TOTAL_DATA_FILES_PROP, "0")
            .equals("0");
    requireEntries(files.newInputFile(url), hasFiles ? 1 : 0);
  }

  /** A manifest of a table that has been moved may be whole, and yet shorter than its list says. */
  static void requireWhole(ManifestFile manifest, InputFile file) {
    if (file.getLength() < manifest.length()) {
      long entries =
          Stream.of(
                  manifest.addedFilesCount(),
                  manifest.existingFilesCount(),
                  manifest.deletedFilesCount())
              .mapToLong(count -> Objects.requireNonNullElse(count, Integer.MAX_VALUE))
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
