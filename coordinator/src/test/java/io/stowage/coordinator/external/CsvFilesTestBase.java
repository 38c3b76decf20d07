package io.stowage.coordinator.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.columns.vector.Batch;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.storage.external.ExternalSplitReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;

/** Writes CSV files, and reads them as a job would. */
abstract class CsvFilesTestBase {
  @TempDir Path folder;
  private int writes;

  void write(String name, String text) throws IOException {
    Path file = folder.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, text, UTF_8);
    // Summaries are cached by a file's size and time.
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000L * ++writes));
  }

  String read(String text, String... options) throws IOException {
    write("a.csv", text);
    return readAt(folder.resolve("a.csv"), options);
  }

  /** What a client is told about the file that was last {@linkplain #read read}. */
  String notices(String... options) throws IOException {
    return String.join("\n", open(folder.resolve("a.csv"), options).notices());
  }

  String readFolder(String... options) throws IOException {
    return readAt(folder, options);
  }

  /** The columns and then a line for each row, or else the error. */
  String readAt(Path path, String... options) throws IOException {
    try {
      ExternalTable table = open(path, options);
      List<String> lines = new ArrayList<>();
      lines.add(
          table.table().fields().stream()
              .map(field -> field.name() + " " + field.type())
              .collect(Collectors.joining("|")));
      filesOf(table).forEach(file -> lines.addAll(rowsOf(table, ExternalSplit.whole(file))));
      return String.join("\n", lines);
    } catch (StowageException e) {
      return e.state().code() + " " + e.getMessage();
    }
  }

  ExternalTable open(Path path, String... options) throws IOException {
    Map<String, String> given = new HashMap<>();
    for (int i = 0; i < options.length; i += 2) {
      given.put(options[i], options[i + 1]);
    }
    List<String> urls = List.of(ExternalUrls.canonical(path.toRealPath().toString()));
    return LocalFileSet.list(urls, List.of(ExternalUrls.canonical(folder.toRealPath().toString())))
        .openQuickly(new ExternalTableName(ExternalTableName.READ_CSV, urls, given));
  }

  static List<Integer> fieldsOf(ExternalTable table) {
    return IntStream.range(0, table.table().fields().size()).boxed().toList();
  }

  static List<ExternalFile> filesOf(ExternalTable table) {
    List<Field> fields = table.table().fields();
    List<Column> columns =
        fieldsOf(table).stream().map(c -> new Column(c, "c", fields.get(c).type())).toList();
    return table.files(new Scan("t", columns, fieldsOf(table), Literal.TRUE));
  }

  static List<String> rowsOf(ExternalTable table, ExternalSplit split) {
    List<DataType> types = table.table().fields().stream().map(Field::type).toList();
    List<String> lines = new ArrayList<>();
    try (var reader = ExternalSplitReader.open(table.source(), split, fieldsOf(table))) {
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        for (List<Value> row : batch.toRows(types)) {
          lines.add(
              IntStream.range(0, row.size())
                  .mapToObj(
                      c ->
                          row.get(c).equals(Value.NULL)
                              ? "NULL"
                              : ValueTextFormat.format(types.get(c), row.get(c)))
                  .collect(Collectors.joining("|")));
        }
      }
    }
    return lines;
  }
}
