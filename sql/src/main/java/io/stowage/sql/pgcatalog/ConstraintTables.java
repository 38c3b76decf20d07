package io.stowage.sql.pgcatalog;

import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.TableConstraint;
import io.stowage.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows about constraints and their indexes, in pg_catalog and in information_schema. */
record ConstraintTables(PgObjectDirectory objects) {
  /** A column of a table at a position, from 1, in a constraint. */
  private record Usage(
      ListedConstraint constraint, ListedRelation table, int column, int position) {}

  CatalogRows<?> rows(String table) {
    return switch (table) {
      case "pg_constraint" -> constraints();
      case "pg_index" -> indexes();
      case "pg_indexes" ->
          CatalogRows.of(allIndexes())
              .with("schemaname", key -> key.table().schema())
              .with("tablename", key -> key.table().name())
              .with("indexname", ListedConstraint::name)
              .with("indexdef", ListedConstraint::indexDefinition);
      case "table_constraints" -> tableConstraints();
      case "check_constraints" ->
          named(
                  CatalogRows.of(declared().filter(each -> each.is(TableConstraint.Kind.CHECK))),
                  check -> check)
              .with("check_clause", check -> check.condition().map(sql -> "(" + sql + ")"));
      case "key_column_usage" ->
          usages(
                  declared()
                      .filter(each -> !each.is(TableConstraint.Kind.CHECK))
                      .flatMap(ConstraintTables::ownColumns))
              .with("ordinal_position", Usage::position);
      case "constraint_column_usage" ->
          usages(
              declared()
                  .flatMap(
                      each ->
                          each.is(TableConstraint.Kind.FOREIGN_KEY)
                              ? referenced(each)
                              : ownColumns(each)));
      default -> CatalogRows.none();
    };
  }

  private CatalogRows<ListedConstraint> constraints() {
    return CatalogRows.of(declared())
        .with("oid", ListedConstraint::oid)
        .with("conname", ListedConstraint::name)
        .with("connamespace", each -> objects.schemas().oidOf(each.table().schema()))
        .with("contype", each -> typeOf(each).substring(0, 1).toLowerCase(Locale.ROOT))
        .with("convalidated", each -> each.declared().kind().isEnforced())
        .with("conrelid", each -> objects.oidOf(each.table()))
        .with("conindid", each -> each.declared().kind().isKey() ? each.oid() : 0)
        .with(
            "confrelid",
            each ->
                referenced(each).findFirst().map(used -> objects.oidOf(used.table())).orElse(0L))
        .with("confupdtype", each -> each.is(TableConstraint.Kind.FOREIGN_KEY) ? "a" : " ")
        .with("confdeltype", each -> each.is(TableConstraint.Kind.FOREIGN_KEY) ? "a" : " ")
        .with("confmatchtype", each -> each.is(TableConstraint.Kind.FOREIGN_KEY) ? "s" : " ")
        .constant("conislocal", true)
        .with("connoinherit", each -> !each.is(TableConstraint.Kind.CHECK))
        .with("conkey", ListedConstraint::columnNumbers)
        .with(
            "confkey",
            each ->
                Optional.of(referenced(each).map(Usage::column).toList())
                    .filter(columns -> !columns.isEmpty()))
        .with("conbin", ListedConstraint::condition);
  }

  private CatalogRows<ListedConstraint> indexes() {
    CatalogRows<ListedConstraint> rows =
        CatalogRows.of(allIndexes())
            .with("indexrelid", ListedConstraint::oid)
            .with("indrelid", key -> objects.oidOf(key.table()))
            .with("indnatts", key -> key.indexColumnNumbers().size())
            .with("indisunique", key -> key.declared().kind().isKey())
            .with("indoption", ListedConstraint::orderFlags)
            .with("indnkeyatts", key -> key.keys().size())
            .with("indnullsnotdistinct", key -> key.declared().nullsEqual())
            .with("indisprimary", key -> key.is(TableConstraint.Kind.PRIMARY_KEY))
            .with("indkey", ListedConstraint::indexColumnNumbers)
            .with(
                "indexprs",
                key ->
                    IntStream.range(0, key.keys().size())
                        .filter(i -> key.columnNumbers().get(i) == 0)
                        .mapToObj(key.keys()::get)
                        .reduce((a, b) -> a + ", " + b))
            .with("indpred", ListedConstraint::condition);
    for (String column : List.of("indimmediate", "indisvalid", "indisready", "indislive")) {
      rows = rows.constant(column, true);
    }
    for (String column : List.of("indcollation", "indclass")) {
      rows = rows.with(column, key -> Collections.nCopies(key.keys().size(), 0));
    }
    return rows;
  }

  private CatalogRows<ListedConstraint> tableConstraints() {
    return named(InformationSchemaTables.named(declared(), ListedConstraint::table), each -> each)
        .with("constraint_type", ConstraintTables::typeOf)
        .constant("is_deferrable", "NO")
        .constant("initially_deferred", "NO")
        .with(
            "enforced",
            each -> InformationSchemaTables.yesOrNo(each.declared().kind().isEnforced()))
        .with(
            "nulls_distinct",
            each ->
                Optional.of(InformationSchemaTables.yesOrNo(!each.declared().nullsEqual()))
                    .filter(_ -> each.is(TableConstraint.Kind.UNIQUE)));
  }

  private static String typeOf(ListedConstraint constraint) {
    return constraint.declared().kind().name().replace('_', ' ');
  }

  private static CatalogRows<Usage> usages(Stream<Usage> usages) {
    return named(InformationSchemaTables.named(usages, Usage::table), Usage::constraint)
        .with("column_name", usage -> usage.table().columns().get(usage.column() - 1).name());
  }

  private static <T> CatalogRows<T> named(
      CatalogRows<T> rows, Function<T, ListedConstraint> constraint) {
    return rows.constant("constraint_catalog", ObjectNames.DATABASE)
        .with("constraint_schema", constraint.andThen(each -> each.table().schema()))
        .with("constraint_name", constraint.andThen(ListedConstraint::name));
  }

  private static Stream<Usage> ownColumns(ListedConstraint constraint) {
    return used(constraint, constraint.table(), constraint.columnNumbers());
  }

  /** A foreign key has only the names that were written, so it refers to what has them now. */
  private Stream<Usage> referenced(ListedConstraint key) {
    if (!key.is(TableConstraint.Kind.FOREIGN_KEY)) {
      return Stream.empty();
    }
    TokenCursor tokens = TokenCursor.of(key.declared().references());
    List<String> name = new ArrayList<>(List.of(key.table().schema()));
    do {
      name.add(tokens.name().value());
    } while (tokens.accept("."));
    List<String> columns =
        tokens.peek().is("(") ? tokens.list(() -> tokens.name().value()) : List.of();
    return objects.relations().named(name.get(name.size() - 2) + "." + name.getLast()).stream()
        .flatMap(table -> used(key, table, numbersIn(table, columns)));
  }

  /** No columns stand for those of the primary key. */
  private static List<Integer> numbersIn(ListedRelation table, List<String> columns) {
    List<String> names = table.columns().stream().map(ListedRelation.ListedColumn::name).toList();
    Stream<Integer> fields =
        columns.isEmpty()
            ? table.constraints().stream()
                .filter(each -> each.kind() == TableConstraint.Kind.PRIMARY_KEY)
                .flatMap(key -> key.fields().stream())
            : columns.stream().map(names::indexOf);
    return fields.filter(field -> field >= 0).map(field -> field + 1).toList();
  }

  private static Stream<Usage> used(
      ListedConstraint constraint, ListedRelation table, List<Integer> columns) {
    return IntStream.range(0, columns.size())
        .mapToObj(i -> new Usage(constraint, table, columns.get(i), i + 1));
  }

  private Stream<ListedConstraint> declared() {
    return objects.constraints().all().stream()
        .filter(
            each ->
                !each.is(TableConstraint.Kind.UNIQUE_INDEX)
                    && !each.is(TableConstraint.Kind.INDEX));
  }

  private Stream<ListedConstraint> allIndexes() {
    return objects.constraints().all().stream().filter(each -> each.declared().kind().isIndex());
  }
}
