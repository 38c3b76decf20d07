package io.stowage.sql.statement;

import io.stowage.model.table.Field;
import io.stowage.sql.parser.ParsedExpression;
import java.util.List;

/** A DEFAULT as it was written. */
public sealed interface ColumnDefault permits UntypedConstant, ColumnDefault.Computed {
  /** The field with this as its DEFAULT. */
  Field asDefaultOf(Field field);

  /** One that each write computes, such as {@code now()}. */
  record Computed(ParsedExpression expression) implements ColumnDefault {
    @Override
    public Field asDefaultOf(Field field) {
      return field.withRules(
          field.rules().withComputedDefault(expression.withPlaceholders(List.of())));
    }
  }
}
