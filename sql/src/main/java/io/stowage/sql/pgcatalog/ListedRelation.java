package io.stowage.sql.pgcatalog;

import com.google.common.collect.Lists;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.Value;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.pgtype.PgType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A table, a view, or an index.
 *
 * @param id as in {@link io.stowage.model.schema.ObjectIds}
 * @param comments by column, and under "" that on the relation itself
 */
public record ListedRelation(
    long id,
    String schema,
    String name,
    String owner,
    List<ListedColumn> columns,
    Contents contents,
    Map<String, String> comments) {
  /** A column, with its default as SQL. */
  public record ListedColumn(
      String name, PgType type, boolean notNull, Optional<String> byDefault) {
    /** A view of the fields, so that a query which reads no columns pays nothing for them. */
    public static List<ListedColumn> of(List<Field> fields) {
      return Lists.transform(fields, ListedColumn::of);
    }

    private static ListedColumn of(Field field) {
      PgType type = PgType.of(field);
      return new ListedColumn(
          field.name(),
          type,
          field.rules().required(),
          field
              .rules()
              .computedDefault()
              .or(
                  () ->
                      Optional.of(field.rules().fallback())
                          .filter(value -> !value.equals(Value.NULL))
                          .map(value -> asSql(type, field.format(value)))));
    }

    /** Writes a constant as PostgreSQL would. */
    private static String asSql(PgType type, String text) {
      if (type.is(PgBaseType.BOOL)) {
        return Boolean.toString(text.equals("t"));
      }
      return type.base().category() == 'N' && text.matches("[\\d.]+")
          ? text
          : PgQuoting.literal(text) + "::" + type.base().sqlName();
    }
  }

  /** Where a relation's rows come from. */
  public sealed interface Contents {}

  /**
   * The size of a table, the clauses of its layout, and its constraints. A materialized view also
   * has a definition.
   */
  public record Stored(
      long rows,
      long bytes,
      Supplier<String> layout,
      List<TableConstraint> constraints,
      Optional<Computed> definition,
      boolean populated)
      implements Contents {}

  /** An index has no rows of its own. */
  record Index(String method) implements Contents {}

  /**
   * A view's query, if it has one in SQL, and the qualified names of the relations that it reads.
   */
  public record Computed(Optional<String> query, List<String> inputs) implements Contents {
    public static final Computed BUILT_IN = new Computed(Optional.empty(), List.of());
  }

  public String qualifiedName() {
    return schema + "." + name;
  }

  Optional<Stored> stored() {
    return contents instanceof Stored table ? Optional.of(table) : Optional.empty();
  }

  Optional<String> query() {
    return definition().flatMap(Computed::query);
  }

  Optional<Computed> definition() {
    return contents instanceof Computed view
        ? Optional.of(view)
        : stored().flatMap(Stored::definition);
  }

  boolean isPopulated() {
    return stored().map(Stored::populated).orElse(true);
  }

  /** As in {@code pg_class.relkind}. */
  String kind() {
    return switch (contents) {
      case Computed _ -> "v";
      case Index _ -> "i";
      case Stored table -> table.definition().isPresent() ? "m" : "r";
    };
  }

  /** The comment on the column with this number, or for 0 that on the relation. */
  Optional<String> comment(long column) {
    if (column < 0 || column > columns.size()) {
      return Optional.empty();
    }
    return Optional.ofNullable(
        comments.get(column == 0 ? "" : columns.get((int) column - 1).name()));
  }

  List<TableConstraint> constraints() {
    return stored().map(Stored::constraints).orElse(List.of());
  }

  boolean hasIndex() {
    return constraints().stream().anyMatch(each -> each.kind().isIndex());
  }

  boolean isIndex() {
    return contents instanceof Index;
  }

  boolean isView() {
    return contents instanceof Computed;
  }

  boolean isTemporary() {
    return schema.equals(ObjectNames.TEMPORARY_SCHEMA);
  }
}
