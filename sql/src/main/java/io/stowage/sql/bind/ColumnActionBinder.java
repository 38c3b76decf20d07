package io.stowage.sql.bind;

import io.stowage.model.error.SqlState;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldIdentity;
import io.stowage.model.table.Table;
import io.stowage.model.type.Value;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.statement.ColumnAction;
import io.stowage.sql.statement.UntypedConstant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Works out the fields that a table has after the column actions of an ALTER TABLE. */
public final class ColumnActionBinder {
  private final Table table;

  private final List<Field> fields = new ArrayList<>();

  private ColumnActionBinder(Table table) {
    this.table = table;
    for (Field field : table.fields()) {
      fields.add(field.withIdentity(Optional.of(field.identityAt(fields.size()))));
    }
  }

  /**
   * The new fields, each with its identity, or empty if the actions change nothing. As in
   * PostgreSQL, whatever drops something comes first, then ADD COLUMN, and then SET DEFAULT.
   */
  public static Optional<List<Field>> bind(Table table, List<ColumnAction> actions) {
    ColumnActionBinder binder = new ColumnActionBinder(table);
    List<Field> before = List.copyOf(binder.fields);
    actions.stream()
        .sorted(Comparator.comparingInt(ColumnActionBinder::pass))
        .forEach(binder::apply);
    if (binder.fields.isEmpty()) {
      throw actions
          .getLast()
          .column()
          .unsupported("a table without columns", "drop the table instead");
    }
    return Optional.of(List.copyOf(binder.fields)).filter(after -> !after.equals(before));
  }

  private static int pass(ColumnAction action) {
    return switch (action) {
      case ColumnAction.DropColumn _, ColumnAction.DropNotNull _, ColumnAction.RenameColumn _ -> 0;
      case ColumnAction.AddColumn _ -> 1;
      case ColumnAction.SetDefault set -> set.value().isEmpty() ? 0 : 2;
    };
  }

  private void apply(ColumnAction action) {
    boolean exists = find(action.column()).isPresent();
    switch (action) {
      case ColumnAction.AddColumn add when exists && add.ifNotExists() -> {}
      case ColumnAction.AddColumn add -> add(add);
      case ColumnAction.DropColumn drop when !exists && drop.ifExists() -> {}
      case ColumnAction.DropColumn drop -> fields.remove(positionOf(drop.column()));
      case ColumnAction.RenameColumn rename ->
          change(rename.column(), field -> field.withName(unusedName(rename.newName())));
      case ColumnAction.SetDefault set ->
          change(set.column(), field -> withDefault(field, set.value()));
      case ColumnAction.DropNotNull drop ->
          change(drop.column(), field -> field.withRules(field.rules().withRequired(false)));
    }
  }

  private void add(ColumnAction.AddColumn add) {
    Field field = add.definition().field().withName(unusedName(add.column()));
    Value initial = field.rules().fallback();
    fields.add(
        field.withIdentity(
            Optional.of(FieldIdentity.added(table.layoutVersion(), fields.size(), initial))));
    Field.requireFewEnough(fields);
  }

  private static Field withDefault(Field field, Optional<UntypedConstant> written) {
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
