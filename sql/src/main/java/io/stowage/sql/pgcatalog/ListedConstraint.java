package io.stowage.sql.pgcatalog;

import io.stowage.model.schema.ObjectIds;
import io.stowage.model.table.TableConstraint;
import io.stowage.sql.pgtype.PgBaseType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A constraint or an index as PostgreSQL describes it. The index of a key has the key's name and
 * OID.
 */
record ListedConstraint(long id, ListedRelation table, TableConstraint declared) {
  private static final int IDS_PER_TABLE = 256;

  /** The catalog gives constraints no ids. These count down from the last, by their table's id. */
  static List<ListedConstraint> allOf(List<ListedRelation> relations) {
    List<ListedConstraint> all = new ArrayList<>();
    Set<Long> taken = new HashSet<>();
    for (ListedRelation table : relations) {
      long slot = table.id() * IDS_PER_TABLE % (ObjectIds.OID_PERIOD / 2);
      for (TableConstraint constraint : table.constraints()) {
        while (!taken.add(slot)) {
          slot++;
        }
        all.add(new ListedConstraint(ObjectIds.OID_PERIOD - 1 - slot, table, constraint));
      }
    }
    return all;
  }

  long oid() {
    return ObjectIds.oidOf(id);
  }

  String name() {
    return declared.name();
  }

  boolean is(TableConstraint.Kind kind) {
    return declared.kind() == kind;
  }

  ListedRelation index() {
    List<ListedRelation.ListedColumn> columns =
        indexColumnNumbers().stream()
            .map(
                number ->
                    Optional.of(number - 1).filter(field -> field >= 0).map(table.columns()::get))
            .map(
                column ->
                    new ListedRelation.ListedColumn(
                        column.map(ListedRelation.ListedColumn::name).orElse("expr"),
                        column
                            .map(ListedRelation.ListedColumn::type)
                            .orElse(PgBaseType.TEXT.type()),
                        false,
                        Optional.empty()))
            .toList();
    return new ListedRelation(
        id,
        table.schema(),
        name(),
        table.owner(),
        columns,
        new ListedRelation.Index(declared.form().method()),
        Map.of());
  }

  /** The numbers of its columns, with 0 for a key that is computed. */
  List<Integer> columnNumbers() {
    return is(TableConstraint.Kind.CHECK)
        ? declared.fields().stream().map(field -> field + 1).toList()
        : declared.keys().stream().map(key -> declared.fieldOf(key).orElse(-1) + 1).toList();
  }

  /** The same, followed by those after INCLUDE. */
  List<Integer> indexColumnNumbers() {
    return Stream.concat(
            columnNumbers().stream(), declared.included().stream().map(field -> field + 1))
        .toList();
  }

  /**
   * As in {@code pg_index.indoption}: for each key, 1 if it descends, plus 2 if NULLs come first.
   */
  List<Integer> orderFlags() {
    return IntStream.range(0, declared.keys().size())
        .mapToObj(declared.form()::optionsOf)
        .map(
            options ->
                options.endsWith("DESC")
                    ? 3
                    : options.endsWith("NULLS FIRST") ? 2 : options.endsWith("NULLS LAST") ? 1 : 0)
        .toList();
  }

  List<String> keys() {
    return declared.keys().stream().map(this::sql).toList();
  }

  Optional<String> condition() {
    return declared.condition().map(condition -> "(" + sql(condition) + ")");
  }

  String definition(boolean pretty) {
    return switch (declared.kind()) {
      case PRIMARY_KEY -> "PRIMARY KEY " + keyList() + included();
      case INDEX -> "";
      case UNIQUE, UNIQUE_INDEX -> "UNIQUE" + nulls() + " " + keyList() + included();
      case CHECK -> (pretty ? "CHECK %s" : "CHECK (%s)").formatted(condition().orElseThrow());
      case FOREIGN_KEY ->
          "FOREIGN KEY %s REFERENCES %s NOT ENFORCED"
              .formatted(keyList(), declared.references().replaceFirst("\\s+\\(", "("));
    };
  }

  String indexDefinition() {
    return "CREATE %sINDEX %s ON %s.%s USING %s %s"
            .formatted(
                declared.kind().isKey() ? "UNIQUE " : "",
                PgQuoting.name(name()),
                PgQuoting.name(table.schema()),
                PgQuoting.name(table.name()),
                PgQuoting.name(declared.form().method()),
                keyList())
        + included()
        + nulls()
        + condition().map(rows -> " WHERE " + rows).orElse("");
  }

  private String keyList() {
    return IntStream.range(0, declared.keys().size())
        .mapToObj(
            i -> (asListed(declared.keys().get(i)) + " " + declared.form().optionsOf(i)).strip())
        .collect(Collectors.joining(", ", "(", ")"));
  }

  /** A key that is neither a column nor a call needs parentheses. */
  private String asListed(String key) {
    return key.matches("\\$\\d+|\\w+\\([^()]*\\)") ? sql(key) : "((" + sql(key) + "))";
  }

  private String included() {
    return declared.included().isEmpty()
        ? ""
        : declared.included().stream()
            .map(field -> PgQuoting.name(table.columns().get(field).name()))
            .collect(Collectors.joining(", ", " INCLUDE (", ")"));
  }

  private String nulls() {
    return declared.nullsEqual() ? " NULLS NOT DISTINCT" : "";
  }

  private String sql(String expression) {
    return declared.sql(expression, field -> PgQuoting.name(table.columns().get(field).name()));
  }
}
