package io.stowage.sql.calcite;

import io.stowage.model.table.Table;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Term;
import java.util.List;
import org.apache.calcite.rel.RelNode;

/** Where the rows of a {@link Leaf} come from. */
public sealed interface Origin {
  /** A table of the catalog. */
  record Stored(Table table) implements Origin {}

  /** VALUES, when every cell is a constant. */
  record Rows(Token token, List<List<Term>> rows) implements Origin {}

  /** generate_series. */
  record Sequence(Token token, String column, List<Term> arguments) implements Origin {}

  /** A WITH query, which Calcite would otherwise copy to each place that reads it. */
  final class With implements Origin {
    private final RelNode query;
    private int readers;

    With(RelNode query) {
      this.query = query;
    }

    public RelNode query() {
      return query;
    }

    public int readers() {
      return readers;
    }

    void addReader() {
      readers++;
    }
  }
}
