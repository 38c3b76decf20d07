package io.stowage.coordinator.run;

import io.stowage.catalog.job.Change;
import io.stowage.model.stage.Piece;
import io.stowage.model.table.Field;
import java.util.List;

/** The output of a plan that has run. */
public sealed interface Product {
  /** A query's result, still on the workers. Its rows are in the order of the task outputs. */
  record Rows(List<Field> fields, List<Piece> pieces) implements Product {}

  /** A table's files, synced on two machines but not yet published. */
  record Files(Change.Contents contents) implements Product {}
}
