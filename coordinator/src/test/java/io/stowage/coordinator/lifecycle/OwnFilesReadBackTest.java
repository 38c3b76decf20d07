package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.error.StowageException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A random table, written by each kind of COPY and read by each reader, is the same table. Only
 * {@code read_csv} of a single file, which cannot know who wrote it, may ask for an option instead.
 * {@code -Dtables=N} tries more, from {@code -Dseed}.
 */
class OwnFilesReadBackTest extends ExternalFilesTestBase {
  private record ColumnKind(String type, List<String> values) {}

  private record Output(String name, String format, String options) {}

  private static final List<ColumnKind> KINDS =
      List.of(
          new ColumnKind("BIGINT", List.of("0", "-9223372036854775808", "46085")),
          new ColumnKind("NUMERIC(24, 3)", List.of("1.234", "-1000", "0.5")),
          new ColumnKind("DOUBLE PRECISION", List.of("NaN", "-1e-300", "0.1")),
          new ColumnKind("BOOLEAN", List.of("true", "false")),
          new ColumnKind("DATE", List.of("2024-02-29", "0001-01-01")),
          new ColumnKind("TIMESTAMPTZ", List.of("2024-03-31 01:30:00.5+02", "1900-01-01")),
          new ColumnKind("BYTEA", List.of("", "\\x00ff")),
          new ColumnKind("TEXT", List.of("", " ", "NULL", "NA", "\\N", "\\.", "007", "k")),
          new ColumnKind("TEXT", List.of("a,b", "a;b", "\"", "a\nb", "a\r\n", " \u00e9 ", "#")));

  private static final List<Output> OUTPUTS =
      List.of(
          new Output("one.parquet", "parquet", ""),
          new Output("parts", "parquet", ""),
          new Output("keyed", "parquet", ", PARTITION_BY (k)"),
          new Output("one.csv", "csv", ", HEADER"),
          new Output("one.csv.gz", "csv", ", HEADER, DELIMITER ';'"),
          new Output("lines", "csv", ", HEADER"),
          new Output("keyed_lines", "csv", ", HEADER, PARTITION_BY (k)"));

  @Test
  void eachWriterAndReaderKeepEveryRow() {
    long first = Long.getLong("seed", 0);
    for (long seed = first; seed < first + Integer.getInteger("tables", 4); seed++) {
      String columns = createTable(new Random(new Random(seed).nextLong()), (int) (seed % 4) * 3);
      for (Output output : OUTPUTS) {
        String url = "'@/%d/%s'".formatted(seed, output.name());
        String options = "FORMAT " + output.format() + output.options();
        run("COPY t TO %s (%s)".formatted(url, options));
        run(
            "TRUNCATE back; COPY back FROM %s (%s)"
                .formatted(url, options.replaceAll(", PART.*", "")));
        String call =
            "read_%s(%s, columns => '%s'%s)"
                .formatted(
                    output.format(),
                    url,
                    columns,
                    output.format().equals("csv") ? ", header => true" : "");
        String what = "seed %d, %s".formatted(seed, output);
        List<String> rows = rowsOf("t");
        assertThat(rowsOf("back")).as(what).isEqualTo(rows);
        try {
          assertThat(rowsOf(call)).as(what).isEqualTo(rows);
        } catch (StowageException e) {
          assertThat(output.name()).as("%s: %s", what, e).startsWith("one.csv");
          assertThat(e).as(what).hasMessageContaining(" => ");
        }
      }
    }
  }

  private List<String> rowsOf(String table) {
    return run("SELECT to_jsonb(r)::text FROM %s r".formatted(table)).lines().sorted().toList();
  }

  /** Returns its columns with their types. A quarter of the rows have only NULLs. */
  private String createTable(Random random, int rows) {
    List<ColumnKind> others = new ArrayList<>(KINDS);
    Collections.shuffle(others, random);
    List<ColumnKind> kinds = new ArrayList<>(others.subList(0, random.nextInt(1, 5)));
    kinds.addFirst(KINDS.get(KINDS.size() - 1 - random.nextInt(2)));
    String columns =
        IntStream.range(0, kinds.size())
            .mapToObj(c -> (c == 0 ? "k" : "c" + c) + " " + kinds.get(c).type())
            .collect(Collectors.joining(", "));
    run(
        "DROP TABLE IF EXISTS t, back; CREATE TABLE t (%1$s); CREATE TABLE back (%1$s)"
            .formatted(columns));
    for (int row = 0; row < rows; row++) {
      boolean isEmpty = random.nextInt(4) == 0;
      run(
          kinds.stream()
              .map(ColumnKind::values)
              .map(
                  values ->
                      isEmpty || random.nextInt(5) == 0
                          ? "NULL"
                          : "'" + values.get(random.nextInt(values.size())) + "'")
              .collect(Collectors.joining(", ", "INSERT INTO t VALUES (", ")")));
    }
    return columns;
  }
}
