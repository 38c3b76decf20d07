package io.stowage.iceberg;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.SeekableByteArrayInput;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** Avro takes an early end of a file for its end, and nothing records a manifest list's length. */
final class ManifestListCheck {
  private ManifestListCheck() {}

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
    try (var stream = files.newInputFile(url).newStream();
        var bytes = new SeekableByteArrayInput(stream.readAllBytes());
        var blocks = new DataFileReader<>(bytes, new GenericDatumReader<>())) {
      boolean isEmpty = Iterators.size(blocks) == 0;
      if (blocks.previousSync() != bytes.length() || (isEmpty && hasFiles)) {
        throw LocationFileIo.cutOff(url);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(url + " is damaged", e);
    }
  }
}
