package io.stowage.cli.transfer;

import io.stowage.coordinator.external.ExternalTable;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.storage.external.ExternalSplitReader;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.copy.CopyIn;

/** Reads local files as a worker would, and sends their rows as binary blocks. */
final class SplitReadingImporter extends TableImporter {
  private final ExternalTable table;
  private final List<Integer> allFields;
  private final List<ExternalFile> files;

  /** Throws if a column cannot be read. */
  SplitReadingImporter(ExternalTable table) {
    this.table = table;
    this.allFields = IntStream.range(0, fields().size()).boxed().toList();
    List<Column> columns =
        allFields.stream()
            .map(c -> new Column(c, fields().get(c).name(), fields().get(c).type()))
            .toList();
    this.files = table.files(new Scan(table.table().name(), columns, allFields, Literal.TRUE));
  }

  @Override
  List<Field> fields() {
    return table.table().fields();
  }

  @Override
  String options() {
    return "FORMAT blocks";
  }

  @Override
  void send(CopyIn copy, Consumer<Path> progress) throws SQLException {
    for (ExternalFile file : files) {
      progress.accept(ClusterLocations.pathOf(file.object().url()));
      try (var rows =
          ExternalSplitReader.open(table.source(), ExternalSplit.whole(file), allFields)) {
        BinaryBlockImporter.send(
            Stream.generate(() -> Optional.ofNullable(rows.next()))
                .takeWhile(Optional::isPresent)
                .map(Optional::get),
            fields(),
            copy);
      }
    }
  }
}
