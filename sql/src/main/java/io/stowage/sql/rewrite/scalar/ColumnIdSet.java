package io.stowage.sql.rewrite.scalar;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import java.util.BitSet;
import java.util.List;

/** An immutable set of columns, one bit for each id. */
public final class ColumnIdSet {
  public static final ColumnIdSet EMPTY = new ColumnIdSet(new BitSet());

  private final BitSet ids;

  private ColumnIdSet(BitSet ids) {
    this.ids = ids;
  }

  /** The columns that these expressions read. */
  public static ColumnIdSet of(List<? extends Expr> exprs) {
    return EMPTY.plus(exprs);
  }

  /** This set and the columns that these expressions read. */
  public ColumnIdSet plus(List<? extends Expr> exprs) {
    BitSet more = (BitSet) ids.clone();
    exprs.forEach(expr -> add(expr, more));
    return new ColumnIdSet(more);
  }

  public ColumnIdSet plus(ColumnIdSet other) {
    BitSet both = (BitSet) ids.clone();
    both.or(other.ids);
    return new ColumnIdSet(both);
  }

  public boolean contains(Column column) {
    return ids.get(column.id());
  }

  public boolean intersects(ColumnIdSet other) {
    return ids.intersects(other.ids);
  }

  /** Whether an expression reads only columns of this set. */
  public boolean covers(Expr expr) {
    return !reads(expr, false);
  }

  /** Whether an expression reads any column of this set. */
  public boolean touches(Expr expr) {
    return reads(expr, true);
  }

  /** Those of the columns that are in this set. */
  public List<Column> retain(List<Column> columns) {
    return columns.stream().filter(this::contains).toList();
  }

  private boolean reads(Expr expr, boolean member) {
    if (expr instanceof FunctionCall call) {
      for (Expr argument : call.arguments()) {
        if (reads(argument, member)) {
          return true;
        }
      }
    }
    return expr instanceof Column column && contains(column) == member;
  }

  private static void add(Expr expr, BitSet ids) {
    switch (expr) {
      case Column column -> ids.set(column.id());
      case FunctionCall call -> call.arguments().forEach(argument -> add(argument, ids));
      case Literal _ -> {}
    }
  }
}
