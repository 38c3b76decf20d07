package io.stowage.storage.external;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import keeps all the data of its files and folders, or is refused. */
class ImportFileListTest {
  private static final TextFileDialect CSV = TextFileDialect.Csv.standard(true);

  @TempDir Path folder;

  @Test
  void foldersAddTypedColumns() throws IOException {
    write("day=2024-01-31/_n=7/month=01/port=a%2Fb+%C3%BC%/x.csv", "id\n1\n");
    write("day=__HIVE_DEFAULT_PARTITION__/_n=-8/month=12/port=/x.csv", "id\n2\n");
    write("_SUCCESS", "{}");
    write("_temporary/x.csv", "id\n3\n");
    write(".x.csv.crc", "crc\0");
    write("empty.csv", "");
    assertThat(read())
        .containsExactly(
            "id BIGINT|day DATE|_n BIGINT|month TEXT|port TEXT",
            "1|2024-01-31|7|01|a/b+ü%",
            "2|NULL|-8|12|");
  }

  @Test
  void aTypeThatWouldChangeTheValuesIsNotChosen() throws IOException {
    write("version=1.1/status=F/late=true/x.csv", "id\n1\n");
    write("version=1.10/status=F/late=false/x.csv", "id\n2\n");
    assertThat(read().getFirst()).isEqualTo("id BIGINT|version TEXT|status TEXT|late BOOLEAN");
  }

  @Test
  void aColumnInBothFileAndFolderMustAgree() throws IOException {
    write("id=01/x.csv", "id,n\n1,5\n");
    assertThat(read()).containsExactly("id BIGINT|n BIGINT", "1|5");
    write("id=02/x.csv", "id,n\n2,5\n3,5\n");
    assertThatThrownBy(this::read).hasMessageContaining("other values in its column \"id\"");
  }

  @Test
  void filesMustAgreeOnFoldersAndFormat() throws IOException {
    write("day=1/x.csv", "id\n1\n");
    write("x.csv", "id\n2\n");
    assertThatThrownBy(this::read).hasMessageContaining("name the columns [], but those of");
    write("y.parquet", "PAR1");
    assertThatThrownBy(this::read).hasMessageContaining("y.parquet is PARQUET, but");
    write("_delta_log/0.json", "{}");
    assertThatThrownBy(this::read).hasMessageContaining("Delta Lake");
  }

  @Test
  void whatIsNotCsvIsRefused() throws IOException {
    Map<String, String> refusals =
        Map.of(
            "[{\"a\": 1, \"b\": 2}]", "is JSON",
            "{\"a\": 1}\n{\"a\": 2}\n", "is JSON",
            "[\n  1\n]\n", "is JSON",
            "ORC\n\6\0\0", "is ORC",
            "\37\213\b", "gzip",
            "ARROW1\0\0", "is binary",
            "<rows><row a='1'/></rows>", "only one line",
            "1,2024-01-01\n", "--no-header",
            "a\n1\n\\.\n2\n", "goes on after",
            "", "is empty");
    for (Map.Entry<String, String> refusal : refusals.entrySet()) {
      write("x", refusal.getKey());
      assertThatThrownBy(this::read).hasMessageContaining(refusal.getValue());
    }
  }

  @Test
  void aHeaderAloneIsATableWithoutRows() throws IOException {
    write("x.csv", "ORCID,full name\n");
    assertThat(read()).containsExactly("ORCID TEXT|full name TEXT");
  }

  private void write(String name, String bytes) throws IOException {
    Path file = folder.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, bytes, ISO_8859_1);
  }

  /** The columns, and then a line for each row. */
  private List<String> read() {
    List<Path> files = ImportFileList.under(List.of(folder)).paths();
    HivePartitionColumns folders = HivePartitionColumns.of(files);
    CsvSchemaInference survey = CsvSchemaInference.of(files, CSV);
    List<String> lines = new ArrayList<>();
    for (Path file : files) {
      try (ExternalRowReader rows = folders.addTo(survey.rowsOf(file, CSV), file)) {
        List<DataType> types = rows.fields().stream().map(Field::type).toList();
        if (lines.isEmpty()) {
          lines.add(
              rows.fields().stream()
                  .map(field -> field.name() + " " + field.type())
                  .collect(Collectors.joining("|")));
        }
        rows.batches()
            .flatMap(batch -> batch.toRows(types).stream())
            .forEach(row -> lines.add(format(types, row)));
      }
    }
    return lines;
  }

  private static String format(List<DataType> types, List<Value> row) {
    return IntStream.range(0, row.size())
        .mapToObj(
            c ->
                row.get(c).equals(Value.NULL)
                    ? "NULL"
                    : ValueTextFormat.format(types.get(c), row.get(c)))
        .collect(Collectors.joining("|"));
  }

  @Test
  void aFolderThatCopyHasNotFinishedIsRefused() throws IOException {
    String part = "part-aaaaaaaaaaaa-00000-0000.csv";
    write(part, "id\n1\n");
    write("_INCOMPLETE", "");
    for (Path named : List.of(folder, folder.resolve(part))) {
      assertThatThrownBy(() -> ImportFileList.under(List.of(named)))
          .hasMessageContaining("has not finished");
    }
  }

  @Test
  void aPartitionOfADeltaTableIsRefused() throws IOException {
    write("day=1/x.csv", "id\n1\n");
    write("_delta_log/0.json", "{}");
    assertThatThrownBy(() -> ImportFileList.under(List.of(folder.resolve("day=1"))))
        .hasMessageContaining("Delta Lake");
  }

  @Test
  void aListingThatOverlappedACopyIsRepeated() {
    List<String> whole =
        List.of("/out/part-aaaaaaaaaaaa-00000-0000.csv", "/out/part-aaaaaaaaaaaa-00001-0000.csv");
    Iterator<List<String>> listings = List.of(whole.subList(0, 1), whole, whole).iterator();
    assertThat(FolderMarkers.listWhole(listings::next, path -> path, _ -> {})).isEqualTo(whole);
  }
}
