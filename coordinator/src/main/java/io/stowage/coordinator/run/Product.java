package io.stowage.coordinator.run;

import io.stowage.catalog.job.Change;
import io.stowage.model.stage.Piece;
import io.stowage.model.table.Field;
import java.util.List;

/** What a plan made. */
public sealed interface Product {
  /** A result, still on the workers, in the order of its pieces. */
  record Rows(List<Field> fields, List<Piece> pieces) implements Product {}

  /** A table's files, synced on two machines but not yet published. */
  record Files(Change.Contents contents) implements Product {}
}
