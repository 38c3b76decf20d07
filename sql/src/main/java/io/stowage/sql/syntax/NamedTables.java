package io.stowage.sql.syntax;

import io.stowage.sql.text.TableName;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;

/** Finds the tables in a syntax tree, without recursion: a wide union is a very deep tree. */
final class NamedTables {
  private final QuerySyntax syntax;
  private final Set<String> tables = new TreeSet<>();

  /** The parser shares the x of {@code CASE x WHEN ...} between the branches. */
  private final Set<SqlNode> seen = Collections.newSetFromMap(new IdentityHashMap<>());

  private final Deque<Visit> pending = new ArrayDeque<>();

  /**
   * A node still to be looked at.
   *
   * @param isSource whether a name here is a table's
   * @param hidden the names of the WITH queries in scope
   */
  private record Visit(SqlNode node, boolean isSource, Set<String> hidden) {}

  private NamedTables(QuerySyntax syntax) {
    this.syntax = syntax;
  }

  static Set<String> in(QuerySyntax syntax) {
    NamedTables search = new NamedTables(syntax);
    search.add(syntax.root(), false, Set.of());
    while (!search.pending.isEmpty()) {
      search.visit(search.pending.pop());
    }
    return Collections.unmodifiableSet(search.tables);
  }

  private void visit(Visit visit) {
    Set<String> hidden = visit.hidden();
    switch (visit.node()) {
      case SqlIdentifier identifier -> {
        List<String> names = syntax.names(identifier);
        if (visit.isSource() && (names.size() > 1 || !hidden.contains(names.getFirst()))) {
          tables.add(TableName.of(names));
        }
      }
      case SqlNodeList list -> list.forEach(element -> add(element, false, hidden));
      case SqlWith with -> with(with, hidden);
      case SqlCall call -> {
        for (SqlNode operand : call.getOperandList()) {
          add(operand, isSource(operand, call, visit.isSource()), hidden);
        }
      }
      default -> {}
    }
  }

  private void with(SqlWith with, Set<String> outside) {
    Set<String> hidden = new HashSet<>(outside);
    for (SqlNode node : with.withList) {
      SqlWithItem item = (SqlWithItem) node;
      add(item.query, false, Set.copyOf(hidden));
      hidden.add(syntax.name(item.name));
    }
    add(with.body, false, hidden);
  }

  @SuppressWarnings("ReferenceEquality") // Asks which operand this is.
  private static boolean isSource(@Nullable SqlNode operand, SqlCall parent, boolean parentIs) {
    return switch (parent) {
      case SqlSelect select -> operand == select.getFrom();
      case SqlJoin join -> operand == join.getLeft() || operand == join.getRight();
      default ->
          parent.getKind() == SqlKind.EXPLICIT_TABLE
              || (parentIs && parent.getKind() == SqlKind.AS && operand == parent.operand(0));
    };
  }

  private void add(@Nullable SqlNode node, boolean isSource, Set<String> hidden) {
    if (node != null && seen.add(node)) {
      pending.push(new Visit(node, isSource, hidden));
    }
  }
}
