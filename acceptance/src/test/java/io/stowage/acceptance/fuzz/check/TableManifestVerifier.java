package io.stowage.acceptance.fuzz.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.fuzz.testbed.FuzzClusterTestbed;
import io.stowage.catalog.placement.Copyset;
import io.stowage.model.expr.Literal;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.sql.rewrite.scalar.ConstantFolder;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks a table's manifest, on which later jobs rely, against the contents of its files: routing,
 * order, unique keys and exact statistics.
 */
public final class TableManifestVerifier {
  private TableManifestVerifier() {}

  /** Verifies the manifest, and returns the table's rows, file after file. */
  public static List<List<Value>> verifiedRows(TableManifest manifest, FuzzClusterTestbed testbed) {
    assertThat(manifest.table().statistics().fields())
        .as("the statistics of a table from which nothing was deleted")
        .noneMatch(FieldStatistics::estimated);
    return verifiedRowsAfterDeleting(manifest, testbed);
  }

  /** The same for a table that may have lost rows, and whose statistics may so be estimates. */
  public static List<List<Value>> verifiedRowsAfterDeleting(
      TableManifest manifest, FuzzClusterTestbed testbed) {
    Table table = manifest.table();
    List<List<Value>> all = new ArrayList<>();
    for (DataFile file : manifest.files()) {
      assertThat(file.holders())
          .as("the holders of %s", file)
          .hasSizeGreaterThanOrEqualTo(Copyset.SAFE_COPIES);
      List<List<Value>> rows = testbed.read(table, file, file.readers().getLast());
      assertThat((long) rows.size()).as("the rows of %s", file).isEqualTo(file.rows());
      verifyOrder(table, rows);
      verifyRouting(table, file, rows);
      verifySubpartition(table, file, rows);
      all.addAll(rows);
    }
    table.uniqueKeys().forEach(key -> verifyUnique(key, all));
    verifyExactStatistics(table, all);
    return all;
  }

  private static void verifyOrder(Table table, List<List<Value>> rows) {
    List<SortField> order = table.layout().order();
    List<SortDirection> directions = order.stream().map(SortField::direction).toList();
    assertThat(project(rows, order.stream().map(SortField::field).toList()))
        .as("the keys of a file that is recorded as sorted by %s", order)
        .isSortedAccordingTo((a, b) -> ReferenceRowComparator.compare(directions, a, b));
  }

  private static void verifyRouting(Table table, DataFile file, List<List<Value>> rows) {
    if (table.layout().partitioning() instanceof TablePartitioning.Partitioned spread) {
      Routing routing = spread.scheme().routing();
      RoutingInterval interval = file.interval();
      assertThat(project(rows, spread.keys()).stream().map(routing::pointOf))
          .as("the rows of %s", file)
          .allMatch(
              point ->
                  interval.from().stream().allMatch(from -> routing.compare(from, point) <= 0)
                      && interval.to().stream().allMatch(to -> routing.compare(point, to) < 0));
    }
  }

  private static void verifySubpartition(Table table, DataFile file, List<List<Value>> rows) {
    for (List<Value> row : rows) {
      Optional<Value> own =
          table
              .layout()
              .subpartitioning()
              .map(
                  by ->
                      by.over(
                          field -> new Literal(row.get(field), table.fields().get(field).type())))
              .map(constant -> ConstantFolder.compute(constant).value());
      assertThat(own.map(Value::canonical))
          .as("the subpartition of a row")
          .isEqualTo(file.subpartition().map(Value::canonical));
    }
  }

  private static void verifyUnique(List<Integer> key, List<List<Value>> rows) {
    List<SortDirection> directions = Collections.nCopies(key.size(), SortDirection.ASC);
    Set<List<Value>> seen =
        new TreeSet<>((a, b) -> ReferenceRowComparator.compare(directions, a, b));
    assertThat(project(rows, key).stream().filter(values -> !seen.add(values)))
        .as("repeats in the fields %s, which are recorded as unique", key)
        .isEmpty();
  }

  /**
   * These statistics must be exact, because the byte bound is proven from them. After a DELETE,
   * only a zero must be.
   */
  private static void verifyExactStatistics(Table table, List<List<Value>> rows) {
    for (int field = 0; field < table.fields().size(); field++) {
      long nulls = 0;
      long bytes = 0;
      for (List<Value> row : rows) {
        Value value = row.get(field);
        nulls += value instanceof Value.Null ? 1 : 0;
        DataType type = table.fields().get(field).type();
        bytes += value instanceof Value.Null ? 0 : type.width();
        if (type.equals(NumericType.PLAIN) && value instanceof Value.Exact(BigDecimal number)) {
          int moreWords =
              Math.max(number.unscaledValue().bitLength() / 64, (number.scale() - 1) / 19);
          bytes += 8L * moreWords;
        }
        bytes +=
            value instanceof Value.Text(String text)
                ? text.getBytes(StandardCharsets.UTF_8).length
                : value instanceof Value.Binary binary ? binary.bytes().length : 0;
      }
      FieldStatistics recorded = table.statistics().fields().get(field);
      assertThat(
              List.of(
                  recorded.estimated() && recorded.nulls() > 0 ? nulls : recorded.nulls(),
                  recorded.estimated() && recorded.bytes() > 0 ? bytes : recorded.bytes()))
          .as("the NULLs and bytes of field %d", field)
          .isEqualTo(List.of(nulls, bytes));
      if (recorded.min() instanceof Value.Whole(long min)
          && recorded.max() instanceof Value.Whole(long max)) {
        assertThat(project(rows, List.of(field)))
            .as("the values of field %d", field)
            .allMatch(
                row ->
                    !(row.getFirst() instanceof Value.Whole(long value))
                        || (min <= value && value <= max));
      }
    }
  }

  private static List<List<Value>> project(List<List<Value>> rows, List<Integer> fields) {
    return rows.stream().map(row -> fields.stream().map(row::get).toList()).toList();
  }
}
