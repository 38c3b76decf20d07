package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/** One step of a plan, without its inputs. */
public sealed interface Operator permits LogicalOperator, PhysicalOperator {
  /** The columns of this operator's rows, given those of each of its inputs. */
  List<Column> columns(List<List<Column>> inputs);
}
