package io.stowage.sql.analyzer;

import io.stowage.model.plan.JoinKind;
import io.stowage.sql.build.ColumnIds;
import io.stowage.sql.build.Constructors;
import io.stowage.sql.build.PlanBuilder;
import io.stowage.sql.build.Relation;
import io.stowage.sql.text.PositionedException;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans a call of generate_series in a select list as one more item of FROM. The two are equivalent
 * only if there is a single series, and the query has no aggregates or window functions.
 */
final class SelectedSeries {
  static final String FUNCTION = "generate_series";

  private final PlanBuilder plan;
  private @Nullable Selected selected;

  private record Selected(Token token, List<Term> arguments, Term value) {}

  SelectedSeries(PlanBuilder plan) {
    this.plan = plan;
  }

  static Relation rows(Token function, String column, List<Term> arguments, ColumnIds ids) {
    if (!arguments.stream().allMatch(Term::isConstant)) {
      throw function.unsupported("generate_series of anything but constants");
    }
    return function.blame(() -> new Constructors(ids).series(column, arguments));
  }

  Term call(Token function, List<Term> arguments) {
    if (selected == null) {
      Relation series = rows(function, FUNCTION, arguments, plan.ids());
      plan.join(JoinKind.INNER, series.plan(), List.of());
      selected = new Selected(function, arguments, series.fields().getFirst());
    } else if (!selected.arguments().equals(arguments)) {
      throw refusal(function);
    }
    return selected.value();
  }

  /** Fails if the select list has a series. Called for queries that aggregate or use windows. */
  void refuse() {
    if (selected != null) {
      throw refusal(selected.token());
    }
  }

  private static PositionedException refusal(Token function) {
    return function.unsupported(
        "generate_series beside an aggregate, a window or another series", "put it in FROM");
  }
}
