package io.stowage.optimizer.search;

import io.stowage.optimizer.memo.Expression;
import java.util.List;

/** Lists the ways to meet a goal. */
public interface Rules {
  /** The alternatives that put a sort or an exchange on top of the same group. */
  List<Recipe> enforcers(Goal goal);

  /** The alternatives that implement one of the group's expressions with the goal's properties. */
  List<Recipe> implementations(Goal goal, Expression expression);
}
