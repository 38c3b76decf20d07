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

/** A constraint as PostgreSQL describes it. The index of a key has the key's name and OID. */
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
        declared.keys().stream()
            .map(key -> declared.fieldOf(key).map(table.columns()::get))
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
        id, table.schema(), name(), table.owner(), columns, new ListedRelation.Index(), Map.of());
  }

  /** The numbers of its columns, with 0 for a key that is computed. */
  List<Integer> columnNumbers() {
    return is(TableConstraint.Kind.CHECK)
        ? declared.fields().stream().map(field -> field + 1).toList()
        : declared.keys().stream().map(key -> declared.fieldOf(key).orElse(-1) + 1).toList();
  }

  List<String> keys() {
    return declared.keys().stream().map(this::sql).toList();
  }

  Optional<String> condition() {
    return declared.condition().map(condition -> "(" + sql(condition) + ")");
  }

  String definition(boolean pretty) {
    return switch (declared.kind()) {
      case PRIMARY_KEY -> "PRIMARY KEY " + keyList();
      case INDEX -> throw new IllegalStateException("an index that is not unique is not listed");
      case UNIQUE, UNIQUE_INDEX -> "UNIQUE" + nulls() + " " + keyList();
      case CHECK -> (pretty ? "CHECK %s" : "CHECK (%s)").formatted(condition().orElseThrow());
      case FOREIGN_KEY ->
          "FOREIGN KEY %s REFERENCES %s NOT ENFORCED"
              .formatted(keyList(), declared.references().replaceFirst("\\s+\\(", "("));
    };
  }

  String indexDefinition() {
    return "CREATE UNIQUE INDEX %s ON %s.%s USING btree %s"
            .formatted(
                PgQuoting.name(name()),
                PgQuoting.name(table.schema()),
                PgQuoting.name(table.name()),
                keyList())
        + nulls()
        + condition().map(rows -> " WHERE " + rows).orElse("");
  }

  private String keyList() {
    return "(" + String.join(", ", keys()) + ")";
  }

  private String nulls() {
    return declared.nullsEqual() ? " NULLS NOT DISTINCT" : "";
  }

  private String sql(String expression) {
    return declared.sql(expression, field -> PgQuoting.name(table.columns().get(field).name()));
  }
}
