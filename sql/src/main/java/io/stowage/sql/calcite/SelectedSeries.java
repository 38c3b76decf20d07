package io.stowage.sql.calcite;

import io.stowage.sql.syntax.QuerySyntax;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.jspecify.annotations.Nullable;

/**
 * A generate_series in a select list, which becomes one more source in FROM. That means the same
 * only for a single series, and only where nothing is computed over several rows.
 */
final class SelectedSeries extends SqlBasicVisitor<@Nullable Void> {
  private final QuerySyntax syntax;
  private final List<SqlCall> calls = new ArrayList<>();

  /** The parser shares the x of {@code CASE x WHEN ...} between the branches. */
  private final Set<SqlCall> seen = Collections.newSetFromMap(new IdentityHashMap<>());

  private boolean spansRows;

  private SelectedSeries(QuerySyntax syntax) {
    this.syntax = syntax;
  }

  static Optional<SqlCall> in(SqlSelect written, QuerySyntax syntax) {
    SelectedSeries search = new SelectedSeries(syntax);
    written.getSelectList().accept(search);
    if (search.calls.isEmpty()) {
      return Optional.empty();
    }
    if (search.calls.size() > 1
        || search.spansRows
        || written.getGroup() != null
        || written.getHaving() != null) {
      throw syntax
          .token(search.calls.getLast())
          .unsupported(
              "generate_series beside *, an aggregate, a window or another series",
              "put it in FROM");
    }
    return Optional.of(search.calls.getFirst());
  }

  @Override
  public @Nullable Void visit(SqlIdentifier name) {
    spansRows |= name.isStar();
    return null;
  }

  @Override
  public @Nullable Void visit(SqlCall call) {
    if (call.isA(SqlKind.QUERY) || !seen.add(call)) {
      return null;
    }
    if (call.getKind() == SqlKind.OTHER_FUNCTION) {
      String name = syntax.operatorToken(call).value();
      spansRows |= AggregateMask.handles(name);
      if (name.equals(SourceMask.SERIES)) {
        calls.add(call);
      }
    }
    return super.visit(call);
  }
}
