package io.stowage.cli.transfer;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.storage.external.ExternalRowReader;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.postgresql.copy.CopyIn;

/**
 * Imports files by sending their rows as binary blocks, which are encoded on several cores and sent
 * in order.
 */
final class BinaryBlockImporter extends TableImporter {
  private static final int BATCHES_UNDER_WAY = 8;

  private final List<Path> files;
  private final Function<Path, ExternalRowReader> reader;
  private final List<Field> fields;

  BinaryBlockImporter(List<Path> files, Function<Path, ExternalRowReader> reader) {
    this.files = files;
    this.reader = reader;
    this.fields = fieldsOf(files.getFirst());
    files.forEach(file -> requireSameFields(file, fieldsOf(file)));
  }

  private List<Field> fieldsOf(Path file) {
    try (ExternalRowReader rows = reader.apply(file)) {
      return rows.fields();
    }
  }

  private void requireSameFields(Path file, List<Field> own) {
    if (!own.equals(fields)) {
      throw new StowageException(
          SqlState.DATATYPE_MISMATCH,
          "%s has the columns (%s), but %s has (%s)"
              .formatted(file, declared(own), files.getFirst(), declared(fields)));
    }
  }

  @Override
  List<Field> fields() {
    return fields;
  }

  @Override
  String options() {
    return "FORMAT blocks";
  }

  @Override
  void send(CopyIn copy, Consumer<Path> progress) throws SQLException {
    for (Path file : files) {
      progress.accept(file);
      try (ExternalRowReader rows = reader.apply(file)) {
        requireSameFields(file, rows.fields());
        send(rows.batches(), fields, copy);
      }
    }
  }

  static void send(Stream<Batch> batches, List<Field> fields, CopyIn copy) throws SQLException {
    Iterator<List<byte[]>> blocks =
        batches
            .gather(Gatherers.mapConcurrent(BATCHES_UNDER_WAY, batch -> blocksOf(batch, fields)))
            .iterator();
    while (blocks.hasNext()) {
      for (byte[] block : blocks.next()) {
        copy.writeToCopy(block, 0, block.length);
      }
    }
  }

  private static List<byte[]> blocksOf(Batch batch, List<Field> fields) {
    BlockCodec codec = new BlockCodec(fields.stream().map(Field::type).toList());
    List<byte[]> blocks = new ArrayList<>();
    BatchSplitter.of(batch).forEachRemaining(slice -> blocks.add(codec.encode(slice)));
    return blocks;
  }
}
