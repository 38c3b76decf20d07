package io.stowage.sql.analyzer;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Project;
import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Lets {@code count(t.*)} tell a row of {@code t} from the NULLs with which an outer join pads it.
 * Such a source gets a column that is TRUE in all its rows. That is known to be needed only after
 * FROM has been bound, so the statement is then bound again.
 */
final class WholeRowReferences {
  /** By the token that names the source. */
  private final Map<SqlToken, Expr> markers = new HashMap<>();

  /**
   * Binds a SELECT or a change of rows, and again if it has referred to a source without a marker.
   */
  BoundQuery bind(Supplier<BoundQuery> statement) {
    int marked = markers.size();
    BoundQuery bound = statement.get();
    return markers.size() == marked ? bound : statement.get();
  }

  /** A value that is NULL where the source is padded. */
  Expr markerOf(SqlToken source) {
    return markers.computeIfAbsent(source, _ -> Literal.TRUE);
  }

  /** The column to add to a source that is being bound, if its rows are referred to. */
  Optional<Project.Assignment> mark(SqlToken source, ColumnIdAllocator ids) {
    if (!markers.containsKey(source)) {
      return Optional.empty();
    }
    Column marker = ids.fresh("has_row", DataType.BOOLEAN);
    markers.put(source, marker);
    return Optional.of(new Project.Assignment(marker, Literal.TRUE));
  }
}
