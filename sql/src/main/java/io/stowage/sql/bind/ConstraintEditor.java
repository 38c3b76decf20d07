package io.stowage.sql.bind;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.table.TableConstraint.Kind;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.analyzer.RandomValuePlanner;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.ParsedExpression;
import io.stowage.sql.statement.ColumnAction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Adds, names and drops the constraints of a table that is being created or altered. */
final class ConstraintEditor {
  /** Each key adds a window and a join to every write. */
  private static final int MOST_KEYS = 16;

  private static final int MOST_CONSTRAINTS = 200;

  private final String table;
  private final List<Field> fields;
  private final ToIntFunction<SqlToken> positionOf;
  private final List<TableConstraint> constraints;
  private final Set<String> added = new HashSet<>();

  /** {@code fields} is the caller's list, in which a primary key makes its own NOT NULL. */
  ConstraintEditor(Table table, List<Field> fields, ToIntFunction<SqlToken> positionOf) {
    this.table = table.name();
    this.fields = fields;
    this.positionOf = positionOf;
    this.constraints = new ArrayList<>(table.constraints());
  }

  TableDefinition result() {
    return new TableDefinition(
        List.copyOf(fields),
        List.copyOf(constraints),
        constraints.stream()
            .filter(each -> each.kind().isEnforced() && added.contains(each.name()))
            .toList());
  }

  void add(ColumnAction.AddConstraint written) {
    if (written.ifNotExists()
        && written
            .name()
            .flatMap(name -> rivalOf(name.value(), written.kind()))
            .filter(rival -> !rival.inherited())
            .isPresent()) {
      return;
    }
    List<ParsedExpression> expressions =
        Stream.concat(written.keys().stream(), written.condition().stream()).toList();
    for (ParsedExpression expression : expressions) {
      requireRepeatable(expression, written.kind());
    }
    List<Integer> read =
        expressions.stream()
            .flatMap(ParsedExpression::columnNames)
            .map(positionOf::applyAsInt)
            .distinct()
            .toList();
    List<String> names = read.stream().map(field -> fields.get(field).name()).toList();
    add(
        new TableConstraint(
            written.name().map(SqlToken::value).orElse(""),
            written.kind(),
            read,
            written.keys().stream().map(key -> key.withPlaceholders(names)).toList(),
            written.condition().map(condition -> condition.withPlaceholders(names)),
            written.nullsEqual(),
            SqlTimeZone.current().name(),
            written.references(),
            written.included().stream().map(positionOf::applyAsInt).toList(),
            written.form(),
            List.of(),
            false));
  }

  /** One with an empty name gets the name that PostgreSQL would choose. */
  void add(TableConstraint constraint) {
    boolean holds =
        constraints.stream()
            .anyMatch(
                other ->
                    other.inherited()
                        && other.formerTypes().isEmpty()
                        && other.isWrittenAs(constraint));
    dropInheritedRivalsOf(constraint);
    // A load that indexes its table in every run must not use up the table's constraints.
    if (constraint.kind() == Kind.INDEX
        && constraints.stream()
            .anyMatch(
                other ->
                    other.kind() == Kind.INDEX
                        && (other.name().equals(constraint.name())
                            || other.named("").equals(constraint)))) {
      return;
    }
    TableConstraint named =
        constraint.name().isEmpty() ? constraint.named(freeName(constraint)) : constraint;
    put(named);
    if (!holds) {
      added.add(named.name());
    }
  }

  /**
   * A script may declare its constraints after each CREATE OR REPLACE. So one that was only carried
   * over gives way to a new one with its name or its definition, and a primary key to any other.
   */
  private void dropInheritedRivalsOf(TableConstraint declared) {
    Optional<TableConstraint> namesake = rivalOf(declared.name(), declared.kind());
    constraints.removeIf(
        other ->
            other.inherited()
                && (namesake.equals(Optional.of(other))
                    || other.isWrittenAs(declared)
                    || (other.kind() == Kind.PRIMARY_KEY && declared.kind() == Kind.PRIMARY_KEY)));
  }

  void drop(ColumnAction.DropConstraint drop) {
    if (!drop.ifExists() || find(drop.column().value()).isPresent()) {
      var _ = remove(drop.column());
    }
  }

  void rename(ColumnAction.RenameConstraint rename) {
    put(remove(rename.column()).named(rename.newName().value()));
  }

  void change(ColumnAction.ChangeIndex change) {
    TableConstraint index = findIndex(change.column().value()).orElseThrow();
    constraints.remove(index);
    change.newName().ifPresent(name -> put(index.named(name.value())));
  }

  void adopt(ColumnAction.AdoptIndex adopt) {
    TableConstraint index = remove(adopt.column());
    if (index.kind() != Kind.UNIQUE_INDEX || !index.isPlainKey()) {
      throw adopt
          .column()
          .error(
              SqlState.WRONG_OBJECT_TYPE,
              "\"%s\" is not a unique index of plain columns and all rows".formatted(index.name()));
    }
    put(index.as(adopt.kind()).named(adopt.name().map(SqlToken::value).orElse(index.name())));
  }

  /** As in PostgreSQL, a constraint goes with any of its columns. */
  void dropField(int position) {
    constraints.removeIf(
        constraint ->
            constraint.fields().contains(position) || constraint.included().contains(position));
    constraints.replaceAll(
        constraint -> constraint.renumbered(field -> field > position ? field - 1 : field));
  }

  /** To be called before any field changes its type. */
  void retype(List<Field> after) {
    constraints.replaceAll(
        each -> each.retyped(i -> fields.get(i).type(), i -> after.get(i).type()));
  }

  boolean isInPrimaryKey(int position) {
    return constraints.stream()
        .anyMatch(key -> key.kind() == Kind.PRIMARY_KEY && key.fields().contains(position));
  }

  private void put(TableConstraint constraint) {
    if (!constraint.inherited()) {
      dropInheritedRivalsOf(constraint);
    }
    Optional<TableConstraint> rival = rivalOf(constraint.name(), constraint.kind());
    if (rival.isPresent()) {
      throw new StowageException(
          constraint.kind().isIndex() && rival.get().kind().isIndex()
              ? SqlState.DUPLICATE_TABLE
              : SqlState.DUPLICATE_OBJECT,
          "table \"%s\" has a constraint or index \"%s\" already"
              .formatted(table, constraint.name()));
    }
    if (constraint.kind() == Kind.PRIMARY_KEY) {
      if (constraints.stream().anyMatch(other -> other.kind() == Kind.PRIMARY_KEY)) {
        throw new StowageException(
            SqlState.INVALID_TABLE_DEFINITION,
            "table \"%s\" can have only one primary key; use UNIQUE".formatted(table));
      }
      constraint
          .fields()
          .forEach(
              i ->
                  fields.set(i, fields.get(i).withRules(fields.get(i).rules().withRequired(true))));
    }
    constraints.add(constraint);
    if (constraints.size() > MOST_CONSTRAINTS
        || constraints.stream().filter(each -> each.kind().isKey()).count() > MOST_KEYS) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a table may have %d constraints, and %d keys among them"
              .formatted(MOST_CONSTRAINTS, MOST_KEYS));
    }
  }

  private TableConstraint remove(SqlToken name) {
    TableConstraint constraint =
        find(name.value())
            .orElseThrow(
                () ->
                    name.error(
                        SqlState.UNDEFINED_OBJECT,
                        "constraint \"%s\" of table \"%s\" does not exist"
                            .formatted(name.value(), table)));
    constraints.remove(constraint);
    return constraint;
  }

  /** A CHECK or a foreign key may share its name with an index that is not unique. */
  private Optional<TableConstraint> rivalOf(String name, Kind kind) {
    return kind == Kind.INDEX
        ? findIndex(name)
        : find(name).filter(other -> kind.isKey() || other.kind() != Kind.INDEX);
  }

  private Optional<TableConstraint> findIndex(String name) {
    return named(name).filter(each -> each.kind().isIndex()).findAny();
  }

  private Optional<TableConstraint> find(String name) {
    return named(name).min(Comparator.comparing(each -> each.kind() == Kind.INDEX));
  }

  private Stream<TableConstraint> named(String name) {
    return constraints.stream().filter(constraint -> constraint.name().equals(name));
  }

  private String freeName(TableConstraint constraint) {
    Stream<String> columns =
        switch (constraint.kind()) {
          case PRIMARY_KEY -> Stream.empty();
          case CHECK ->
              constraint.fields().stream()
                  .filter(_ -> constraint.fields().size() == 1)
                  .map(field -> fields.get(field).name());
          case UNIQUE, UNIQUE_INDEX, INDEX, FOREIGN_KEY ->
              constraint.keys().stream()
                  .map(
                      key ->
                          constraint
                              .fieldOf(key)
                              .map(field -> fields.get(field).name())
                              .orElseGet(
                                  () ->
                                      key.matches("(?s)\\w+\\(.*")
                                          ? key.substring(0, key.indexOf('('))
                                              .toLowerCase(Locale.ROOT)
                                          : "expr"));
        };
    String stem =
        ObjectNames.localName(table)
            + columns.map(column -> "_" + column).collect(Collectors.joining())
            + switch (constraint.kind()) {
              case PRIMARY_KEY -> "_pkey";
              case UNIQUE -> "_key";
              case UNIQUE_INDEX, INDEX -> "_idx";
              case CHECK -> "_check";
              case FOREIGN_KEY -> "_fkey";
            };
    String name = stem;
    for (int number = 1; find(name).isPresent(); number++) {
      name = stem + number;
    }
    return name;
  }

  /** Each write computes the keys of the stored rows again. A CHECK may read the clock. */
  private static void requireRepeatable(ParsedExpression expression, Kind kind) {
    for (int i = 0; i < expression.tokens().size(); i++) {
      SqlToken token = expression.tokens().get(i);
      if (token.isName()
          && !expression.columns().containsValue(i)
          && (RandomValuePlanner.isRandom(token.value())
              || (kind.isKey() && SubpartitioningBinder.SESSION_VALUES.contains(token.value())))) {
        throw token.error(
            SqlState.INVALID_OBJECT_DEFINITION,
            "this constraint must depend on nothing but the row");
      }
    }
  }
}
