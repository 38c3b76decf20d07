package io.stowage.sql.rewrite.order;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Window;
import io.stowage.model.type.Value;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.scalar.ComparisonSimplifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Given a filter such as {@code rank <= 3} above a window operator, tells the operator that only
 * the first rows of each window partition are needed.
 */
public final class PushRankLimitIntoWindow {
  private static final Set<WindowCall.Ranking.Kind> KNOWN_FROM_EARLIER_ROWS =
      EnumSet.of(
          WindowCall.Ranking.Kind.ROW_NUMBER,
          WindowCall.Ranking.Kind.RANK,
          WindowCall.Ranking.Kind.DENSE_RANK);

  private PushRankLimitIntoWindow() {}

  public static DraftPlan apply(DraftPlan node) {
    if (!(node.operator() instanceof Filter filter)
        || !(node.input().operator() instanceof Window window)) {
      return node;
    }
    List<Window.RankLimit> limits = new ArrayList<>();
    for (WindowCall call : window.calls()) {
      if (!(call instanceof WindowCall.Ranking ranking)
          || !KNOWN_FROM_EARLIER_ROWS.contains(ranking.kind())) {
        return node;
      }
      for (Expr conjunct : filter.condition().conjuncts()) {
        if (ComparisonSimplifier.subjectOf(conjunct).equals(Optional.of(ranking.output()))) {
          highestPassing((FunctionCall) conjunct)
              .ifPresent(rank -> limits.add(new Window.RankLimit(ranking.kind(), rank)));
        }
      }
    }
    Optional<Window.RankLimit> tightest =
        limits.stream().min(Comparator.comparingLong(Window.RankLimit::limit));
    return node.withInput(
        node.input().with(new Window(window.keys(), window.order(), window.calls(), tightest)));
  }

  /** At least 1, which is the least that a rank limit can be. */
  private static OptionalLong highestPassing(FunctionCall comparison) {
    long highest = 1;
    for (Expr argument : comparison.arguments()) {
      if (argument instanceof Literal(Value.Whole(long rank), _)) {
        highest = Math.max(highest, rank);
      }
    }
    return switch (comparison.function()) {
      case EQUAL, LESS_OR_EQUAL, IN -> OptionalLong.of(highest);
      case LESS -> OptionalLong.of(Math.max(1, highest - 1));
      default -> OptionalLong.empty();
    };
  }
}
