package io.stowage.coordinator.work;

import io.stowage.model.stage.Piece;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;

/** The rows that a statement returns to its client. */
public sealed interface Answer {
  Answer NONE = new None();

  /** The one column of an EXPLAIN. */
  List<Field> PLAN_FIELDS = List.of(new Field("QUERY PLAN", DataType.TEXT));

  List<Field> fields();

  /** The statement returns no rows. */
  record None() implements Answer {
    @Override
    public List<Field> fields() {
      return List.of();
    }
  }

  /** Rows that are in the coordinator's memory. */
  record AtHand(List<Field> fields, List<List<Value>> rows) implements Answer {}

  /** Rows that are still on the attempt's workers. */
  record Held(List<Field> fields, List<Piece> pieces) implements Answer {}

  static AtHand plan(String text) {
    return new AtHand(
        PLAN_FIELDS, text.lines().map(line -> List.<Value>of(new Value.Text(line))).toList());
  }
}
