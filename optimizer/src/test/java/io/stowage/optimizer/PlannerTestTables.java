package io.stowage.optimizer;

import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.cases.GoldenCaseFile;
import io.stowage.sql.statement.LayoutClauses;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables of {@code tables.txt}, and SQL bound against them. */
final class PlannerTestTables {
  static final ClusterShape CLUSTER = ClusterShape.even(100, 100, 1L << 30);

  private static final Pattern TABLE =
      Pattern.compile("table (\\w+) (\\S+) \\((.*?)\\) ((?:PART|REPL|UNPART).*)");
  private static final Pattern SECOND_LAYOUT =
      Pattern.compile(
          "layout (\\w+) (\\w+) \\((.*?)\\)(?: behind (\\S+))?(?: omitting (\\S+))? (PART.*)");
  private static final Pattern FIELD =
      Pattern.compile("(\\w+ \\S+)( key)?(?: ~(\\S+))?(?: !(\\S+))?");
  private static final StatementBinder DECLARATIONS =
      new StatementBinder(TableLookup.of(List.of()), CLUSTER, Instant.EPOCH);

  private static final String DEFINITIONS =
      GoldenCaseFile.resource(PlannerTestTables.class, "tables.txt");

  static final TableLookup TABLES =
      TableLookup.of(
          DEFINITIONS
              .lines()
              .map(TABLE::matcher)
              .filter(Matcher::matches)
              .map(PlannerTestTables::table)
              .map(PlannerTestTables::withSecondLayouts)
              .toList());

  private PlannerTestTables() {}

  static LogicalQuery bind(SqlStatement statement) {
    return new StatementBinder(TABLES, CLUSTER, Instant.EPOCH)
        .bind((SqlStatement.Planned) statement);
  }

  static LogicalQuery bind(String sql) {
    return bind(StatementParser.parseOne(sql));
  }

  static Optimizer optimizer(OptimizerSettings settings) {
    return new Optimizer(TABLES, CLUSTER, settings);
  }

  private static Table table(Matcher line) {
    long rows = (long) Double.parseDouble(line.group(2));
    List<Matcher> notes =
        Pattern.compile(", ")
            .splitAsStream(line.group(3))
            .map(FIELD::matcher)
            .filter(Matcher::matches)
            .toList();
    String declared =
        notes.stream()
            .map(note -> note.group(1))
            .collect(Collectors.joining(", ", "CREATE TABLE t (", ")"));
    List<Field> fields = ((SqlStatement.CreateTable) StatementParser.parseOne(declared)).fields();
    Layout layout = DECLARATIONS.layout(LayoutClauses.parse(line.group(4)), fields);
    int files =
        layout.partitioning() instanceof TablePartitioning.Partitioned spread
            ? spread.cuts().partitions()
            : layout.partitioning().partitions();
    List<FieldStatistics> statistics =
        IntStream.range(0, fields.size())
            .mapToObj(i -> statistics(notes.get(i), fields.get(i), rows))
            .toList();
    List<List<Integer>> keys =
        IntStream.range(0, fields.size())
            .filter(i -> notes.get(i).group(2) != null)
            .mapToObj(List::of)
            .toList();
    TableStatistics sizes = new TableStatistics(rows, rows / files, files, statistics);
    return line.group(1).startsWith("lake_")
        ? Table.external(line.group(1), fields, layout, sizes)
        : new Table(line.group(1), fields, layout, 1, 2, keys, sizes);
  }

  private static Table withSecondLayouts(Table table) {
    return table.withSecondLayouts(
        DEFINITIONS
            .lines()
            .map(SECOND_LAYOUT::matcher)
            .filter(line -> line.matches() && line.group(1).equals(table.name()))
            .map(line -> secondLayout(line, table))
            .toList());
  }

  private static SecondLayout secondLayout(Matcher line, Table table) {
    List<String> names = table.fields().stream().map(Field::name).toList();
    List<Integer> fields =
        Pattern.compile(", ").splitAsStream(line.group(3)).map(names::indexOf).toList();
    Layout layout =
        DECLARATIONS.layout(
            LayoutClauses.parse(line.group(6)), fields.stream().map(table.fields()::get).toList());
    long behind = line.group(4) == null ? 0 : (long) Double.parseDouble(line.group(4));
    List<Value> omitted =
        Stream.ofNullable(line.group(5))
            .map(key -> key.equals("NULL") ? Value.NULL : new Value.Whole(Long.parseLong(key)))
            .toList();
    long rows = table.statistics().rows() - behind;
    int slices = CLUSTER.slices();
    TableStatistics statistics =
        new TableStatistics(
            rows,
            rows / slices,
            slices,
            fields.stream().map(table.statistics().fields()::get).toList());
    return new SecondLayout(
        line.group(2),
        fields,
        layout,
        3,
        statistics,
        omitted,
        behind,
        behind == 0 ? 0 : slices,
        false);
  }

  private static FieldStatistics statistics(Matcher note, Field field, long rows) {
    long distinct = note.group(3) == null ? rows : (long) Double.parseDouble(note.group(3));
    List<FieldStatistics.HeavyValue> heavy =
        note.group(4) == null
            ? List.of()
            : List.of(
                new FieldStatistics.HeavyValue(
                    new Value.Whole(0), (long) (rows * Double.parseDouble(note.group(4)))));
    // One NULL, so that no plan is right only because a column happens to have none.
    return new FieldStatistics(
        1, rows * Math.max(8, field.type().width()), distinct, Value.NULL, Value.NULL, heavy);
  }
}
