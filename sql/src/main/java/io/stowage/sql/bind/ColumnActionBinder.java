package io.stowage.sql.bind;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Literal;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldConstraints;
import io.stowage.model.table.FieldIdentity;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.analyzer.AnalyzedQuery;
import io.stowage.sql.analyzer.BindingEnvironment;
import io.stowage.sql.analyzer.StoredTimeLiterals;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.rewrite.scalar.ConstantFolder;
import io.stowage.sql.statement.ColumnAction;
import io.stowage.sql.statement.ColumnDefault;
import io.stowage.sql.statement.ColumnDefinition;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.FixedScaleColumns;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Works out the fields and constraints that a table has after the actions of an ALTER TABLE. */
public final class ColumnActionBinder {
  private final Table table;

  private final List<Field> fields = new ArrayList<>();

  private final Set<String> retyped = new HashSet<>();

  private final Map<String, ColumnAction.SetType> newTypes = new HashMap<>();
  private final Set<String> newDefaults = new HashSet<>();
  private final BindingEnvironment environment;
  private final ConstraintEditor constraints;

  private ColumnActionBinder(StatementBinder binder, Table table) {
    this.table = table;
    this.environment =
        new BindingEnvironment(binder.tables(), List.of(), binder.now(), binder.user());
    this.constraints = new ConstraintEditor(table, fields, this::positionOf);
    for (Field field : table.fields()) {
      fields.add(field.withIdentity(Optional.of(field.identityAt(fields.size()))));
    }
  }

  /**
   * The new definition, in which each field has its identity, or empty if the actions change
   * nothing. As in PostgreSQL, whatever drops something comes first, then TYPE, then ADD COLUMN,
   * and then the rest.
   */
  public static Optional<TableDefinition> bind(
      StatementBinder statements, Table table, List<ColumnAction> actions) {
    ColumnActionBinder binder = new ColumnActionBinder(statements, table);
    TableDefinition before = binder.constraints.result();
    for (ColumnAction action : actions) {
      if (action instanceof ColumnAction.SetType set) {
        binder.newTypes.putIfAbsent(set.column().value(), set);
      }
    }
    actions.stream()
        .sorted(Comparator.comparingInt(ColumnActionBinder::pass))
        .forEach(binder::apply);
    if (binder.fields.isEmpty()) {
      throw actions
          .getLast()
          .column()
          .unsupported("a table without columns", "drop the table instead");
    }
    return Optional.of(binder.checkedResult())
        .filter(after -> !after.equals(before) || !binder.retyped.isEmpty());
  }

  /**
   * The definition of a new table, with the constraints that LIKE copies and those that are
   * written.
   */
  static TableDefinition ofNewTable(
      StatementBinder statements,
      Table empty,
      List<TableConstraint> copied,
      List<ColumnAction> written) {
    ColumnActionBinder binder = new ColumnActionBinder(statements, empty);
    binder.fields.replaceAll(field -> field.withIdentity(Optional.empty()));
    binder.fields.forEach(field -> binder.newDefaults.add(field.name()));
    written.forEach(binder::apply);
    copied.forEach(binder.constraints::add);
    return binder.checkedResult();
  }

  /**
   * Binds all that a write will bind, so that no definition is stored which would fail every write.
   */
  private TableDefinition checkedResult() {
    fields.stream()
        .filter(field -> field.rules().computedDefault().isPresent())
        .forEach(field -> AnalyzedQuery.defaultOf(field, environment));
    fields.replaceAll(
        field ->
            newDefaults.contains(field.name())
                ? new StoredTimeLiterals(environment).settledDefault(field)
                : field);
    TableDefinition result = constraints.result();
    Table defined = TableDefinition.standIn(table.name(), fields, result.constraints());
    AnalyzedQuery rows = AnalyzedQuery.of(defined, environment);
    rows.requireConstraints(defined, rows.plan().build().columns(), List.of());
    return result;
  }

  private static int pass(ColumnAction action) {
    return switch (action) {
      case ColumnAction.DropColumn _, ColumnAction.DropNotNull _, ColumnAction.RenameColumn _ -> 0;
      case ColumnAction.DropConstraint _,
          ColumnAction.RenameConstraint _,
          ColumnAction.ChangeIndex _ ->
          0;
      case ColumnAction.SetType _ -> 1;
      case ColumnAction.AddColumn _ -> 2;
      case ColumnAction.SetDefault set -> set.value().isEmpty() ? 0 : 3;
      case ColumnAction.SetNotNull _,
          ColumnAction.TuneColumn _,
          ColumnAction.AddConstraint _,
          ColumnAction.AdoptIndex _ ->
          3;
    };
  }

  private void apply(ColumnAction action) {
    boolean exists = find(action.column()).isPresent();
    switch (action) {
      case ColumnAction.AddColumn add when exists && add.ifNotExists() -> {}
      case ColumnAction.AddColumn add -> add(add);
      case ColumnAction.DropColumn drop when !exists && drop.ifExists() -> {}
      case ColumnAction.DropColumn drop -> {
        constraints.dropField(positionOf(drop.column()));
        fields.remove(positionOf(drop.column()));
      }
      case ColumnAction.RenameColumn rename ->
          change(rename.column(), field -> field.withName(unusedName(rename.newName())));
      case ColumnAction.SetDefault set -> {
        newDefaults.add(set.column().value());
        change(set.column(), field -> withDefault(field, set.value()));
      }
      case ColumnAction.SetType set -> change(set.column(), field -> withType(field, set));
      case ColumnAction.AddConstraint add -> constraints.add(add);
      case ColumnAction.AdoptIndex adopt -> constraints.adopt(adopt);
      case ColumnAction.DropConstraint drop -> constraints.drop(drop);
      case ColumnAction.RenameConstraint rename -> constraints.rename(rename);
      case ColumnAction.ChangeIndex index -> constraints.change(index);
      case ColumnAction.TuneColumn tune -> change(tune.column(), field -> field);
      case ColumnAction.SetNotNull set ->
          change(set.column(), field -> field.withRules(field.rules().withRequired(true)));
      case ColumnAction.DropNotNull drop
          when constraints.isInPrimaryKey(positionOf(drop.column())) ->
          throw drop.column()
              .error(
                  SqlState.INVALID_TABLE_DEFINITION,
                  "column \"%s\" is in the primary key; drop that first"
                      .formatted(drop.column().value()));
      case ColumnAction.DropNotNull drop ->
          change(drop.column(), field -> field.withRules(field.rules().withRequired(false)));
    }
  }

  private void add(ColumnAction.AddColumn add) {
    Field field = add.definition().field().withName(unusedName(add.column()));
    newDefaults.add(field.name());
    Value initial =
        field.rules().computedDefault().isEmpty()
            ? field.rules().fallback()
            : ConstantFolder.compute(AnalyzedQuery.defaultOf(field, environment).value()).value();
    fields.add(
        field.withIdentity(
            Optional.of(FieldIdentity.added(table.layoutVersion(), fields.size(), initial))));
    Field.requireFewEnough(fields);
    add.constraints().forEach(this::apply);
  }

  /** As in PostgreSQL, the DEFAULT is converted as in an assignment, and never by the USING. */
  private Field withType(Field old, ColumnAction.SetType set) {
    if (retyped.isEmpty()) {
      constraints.retype(fields.stream().map(this::withComingType).toList());
    }
    if (!retyped.add(old.name())) {
      throw set.column().unsupported("changing the type of one column twice");
    }
    Field field = withComingType(old);
    if (old.rules().fallback().equals(Value.NULL)) {
      return field.withRules(
          old.rules()
              .computedDefault()
              .map(field.rules()::withComputedDefault)
              .orElse(field.rules()));
    }
    if (!TypeCoercion.isAssignable(old.type(), field.type())) {
      throw set.column()
          .error(
              SqlState.DATATYPE_MISMATCH,
              "the DEFAULT of column \"%s\" cannot be cast automatically to %s; DROP DEFAULT first"
                  .formatted(old.name(), field.type()));
    }
    Literal before = unroundedDefault(old);
    Value fallback =
        LiteralTyping.require(TypeCoercion.assign(BoundExpression.of(before), field), old.name())
            .value();
    Optional<FieldConstraints.ZonedDefault> written = old.rules().zonedDefault();
    if (written.isEmpty()
        && (!fallback.equals(before.value()) || takesZone(old.type(), field.type()))) {
      written = Optional.of(new FieldConstraints.ZonedDefault(before.value(), before.type()));
    }
    return field.withRules(
        field
            .rules()
            .withFallback(fallback)
            .withZonedDefault(
                written.filter(
                    it ->
                        TypeCoercion.isOnlyRounded(old.type(), field.type())
                            || takesZone(it.type(), field.type()))));
  }

  /** A field that an action gives a new type has no DEFAULT yet. */
  private Field withComingType(Field old) {
    ColumnAction.SetType set = newTypes.get(old.name());
    return set == null
        ? old
        : new ColumnDefinition(old.name(), set.type(), old.rules().required(), Optional.empty())
            .field()
            .withIdentity(old.identity());
  }

  private static boolean takesZone(DataType from, DataType to) {
    return (from.kind() == DataType.Kind.TIMESTAMPTZ) != (to.kind() == DataType.Kind.TIMESTAMPTZ)
        && TypeCoercion.isAssignable(from, to);
  }

  private static Literal unroundedDefault(Field field) {
    return field
        .rules()
        .zonedDefault()
        .filter(written -> TypeCoercion.isOnlyRounded(written.type(), field.type()))
        .map(written -> new Literal(written.value(), written.type()))
        .orElseGet(
            () ->
                LiteralTyping.require(
                    FixedScaleColumns.read(BoundExpression.defaultOf(field).value(), field),
                    field.name()));
  }

  private static Field withDefault(Field field, Optional<ColumnDefault> written) {
    return written
        .map(constant -> constant.asDefaultOf(field))
        .orElseGet(() -> field.withRules(field.rules().withFallback(Value.NULL)));
  }

  private void change(SqlToken name, UnaryOperator<Field> change) {
    int position = positionOf(name);
    fields.set(position, change.apply(fields.get(position)));
  }

  private String unusedName(SqlToken name) {
    if (find(name).isPresent()) {
      throw name.error(
          SqlState.DUPLICATE_COLUMN,
          "column \"%s\" of table \"%s\" already exists".formatted(name.value(), table.name()));
    }
    return name.value();
  }

  private int positionOf(SqlToken name) {
    return find(name)
        .orElseThrow(
            () ->
                name.error(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" of table \"%s\" does not exist"
                        .formatted(name.value(), table.name())));
  }

  private OptionalInt find(SqlToken name) {
    return IntStream.range(0, fields.size())
        .filter(i -> fields.get(i).name().equals(name.value()))
        .findFirst();
  }
}
