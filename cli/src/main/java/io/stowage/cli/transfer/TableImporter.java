package io.stowage.cli.transfer;

import io.stowage.cli.client.SqlQuoting;
import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.storage.external.ExternalSplitReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Reads local files as the workers would, and sends their rows as binary blocks in one statement,
 * so that they appear whole or not at all. Blocks are made on several cores, and sent in order.
 */
final class TableImporter {
  private static final int BATCHES_UNDER_WAY = 8;
  private static final int SPLITS_UNDER_WAY = 4;

  private final List<Field> fields;
  private final ExternalSource source;
  private final List<Integer> allFields;
  private final List<ExternalFile> files;
  private final Consumer<String> progress;

  /** Throws if a column cannot be read. */
  TableImporter(ExternalTable table, Consumer<String> progress) {
    this.fields = table.table().fields();
    this.source = table.source();
    this.progress = progress;
    this.allFields = IntStream.range(0, fields.size()).boxed().toList();
    List<Column> columns =
        allFields.stream()
            .map(c -> new Column(c, fields.get(c).name(), fields.get(c).type()))
            .toList();
    this.files = table.files(new Scan(table.table().name(), columns, allFields, Literal.TRUE));
  }

  /** Returns the number of rows. */
  long create(Connection connection, String table, String layout) throws SQLException {
    return copy(connection, "CREATE TABLE %s (%s) %s".formatted(table, declared(fields), layout));
  }

  /** Adds the rows to a table that is given with a list of columns, which have the files' types. */
  long append(Connection connection, String into) throws SQLException {
    return copy(connection, "COPY " + into);
  }

  private long copy(Connection connection, String statement) throws SQLException {
    CopyIn copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(statement + " FROM STDIN (FORMAT blocks)");
    try {
      for (ExternalFile file : files) {
        progress.accept("Reading " + ClusterLocations.pathOf(file.object().url()));
        send(file, copy);
      }
    } catch (StowageException e) {
      copy.cancelCopy();
      throw e;
    }
    return copy.endCopy();
  }

  private void send(ExternalFile file, CopyIn copy) throws SQLException {
    long size = file.object().size();
    long splits = size / ExternalTable.BYTES_PER_TASK;
    if (source.format() instanceof CsvReadOptions && file.splittable() && splits > 1) {
      long length = Math.ceilDiv(size, splits);
      send(
          LongStream.iterate(0, from -> from < size, from -> from + length)
              .mapToObj(from -> new ExternalSplit(file, from, Math.min(length, size - from)))
              .gather(Gatherers.mapConcurrent(SPLITS_UNDER_WAY, this::blocksOf)),
          copy);
    } else {
      try (var rows = ExternalSplitReader.open(source, ExternalSplit.whole(file), allFields)) {
        send(
            batchesOf(rows).gather(Gatherers.mapConcurrent(BATCHES_UNDER_WAY, this::blocksOf)),
            copy);
      }
    }
  }

  private static void send(Stream<List<byte[]>> blocks, CopyIn copy) throws SQLException {
    for (Iterator<List<byte[]>> rest = blocks.iterator(); rest.hasNext(); ) {
      for (byte[] block : rest.next()) {
        copy.writeToCopy(block, 0, block.length);
      }
    }
  }

  private List<byte[]> blocksOf(ExternalSplit split) {
    try (var rows = ExternalSplitReader.open(source, split, allFields)) {
      return batchesOf(rows).flatMap(batch -> blocksOf(batch).stream()).toList();
    }
  }

  private List<byte[]> blocksOf(Batch batch) {
    BlockCodec codec = new BlockCodec(fields.stream().map(Field::type).toList());
    List<byte[]> blocks = new ArrayList<>();
    BatchSplitter.of(batch).forEachRemaining(slice -> blocks.add(codec.encode(slice)));
    return blocks;
  }

  private static Stream<Batch> batchesOf(ExternalSplitReader rows) {
    return Stream.generate(() -> Optional.ofNullable(rows.next()))
        .takeWhile(Optional::isPresent)
        .map(Optional::get);
  }

  static String declared(List<Field> fields) {
    return fields.stream()
        .map(field -> SqlQuoting.name(field.name()) + " " + field.type())
        .collect(Collectors.joining(", "));
  }
}
