package io.stowage.optimizer.fact;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Derives the facts about each logical operator's output from the facts about its inputs. */
public final class LogicalFactDerivation {
  private LogicalFactDerivation() {}

  /** A table's rows, of which the fields at each of {@code uniqueKeys} are unique. */
  public static LogicalFacts scan(Scan scan, List<List<Integer>> uniqueKeys) {
    LogicalFacts facts = LogicalFacts.none(scan.columns());
    for (List<Integer> fields : uniqueKeys) {
      if (scan.fields().containsAll(fields)) {
        facts = facts.withKey(fields.stream().map(f -> scan.columnOf(f).orElseThrow()).toList());
      }
    }
    return filter(scan.filter(), facts);
  }

  /**
   * The facts about the columns that a scan reads from a materialized output, under the scan's
   * column ids.
   */
  public static LogicalFacts materialized(
      MaterializedScan scan, List<Column> materializedColumns, LogicalFacts materialized) {
    List<Column> sources = scan.positions().stream().map(materializedColumns::get).toList();
    Function<Column, Column> renamed = source -> scan.columns().get(sources.indexOf(source));
    ColumnSet read = ColumnSet.of(sources);
    LogicalFacts facts = LogicalFacts.none(scan.columns());
    for (Column source : sources) {
      ColumnOrLiteral first =
          materialized
              .constant(source)
              .map(ColumnOrLiteral.class::cast)
              .orElseGet(() -> renamed.apply(materialized.equivalent(source, read).orElseThrow()));
      if (!first.equals(renamed.apply(source))) {
        facts = facts.withEqual(renamed.apply(source), first);
      }
    }
    return materialized.isUnique(sources)
        ? facts.withKey(materialized.essential(sources).stream().map(renamed).toList())
        : facts;
  }

  public static LogicalFacts values(Values values) {
    LogicalFacts facts = LogicalFacts.none(values.columns());
    return values.rows().size() <= 1 ? facts.withKey(List.of()) : facts;
  }

  public static LogicalFacts filter(Expr condition, LogicalFacts input) {
    LogicalFacts facts = input;
    for (Expr conjunct : condition.conjuncts()) {
      if (conjunct instanceof FunctionCall call) {
        facts = assume(call, facts);
      }
    }
    return facts;
  }

  /** Only an equality makes an equivalence; any strict test rules out NULL. */
  private static LogicalFacts assume(FunctionCall test, LogicalFacts input) {
    LogicalFacts facts = input;
    ScalarFunction function = test.function();
    if (function.isStrict() || function == ScalarFunction.IS_NOT_NULL) {
      facts =
          facts.withNotNull(
              test.arguments().stream()
                  .filter(Column.class::isInstance)
                  .map(Column.class::cast)
                  .toList());
    }
    if ((function == ScalarFunction.EQUAL || function == ScalarFunction.NOT_DISTINCT)
        && test.argument(0) instanceof ColumnOrLiteral a
        && test.argument(1) instanceof ColumnOrLiteral b
        && (a instanceof Column || b instanceof Column)
        && a.type().keyType().equals(b.type().keyType())) {
      facts = facts.withEqual(a, b);
    }
    return facts;
  }

  public static LogicalFacts project(Project project, LogicalFacts input) {
    LogicalFacts facts = input.withColumns(project.columns(List.of()));
    for (Project.Assignment assignment : project.assignments()) {
      if (!assignment.isKept()) {
        facts = define(assignment.column(), assignment.value(), facts);
      }
    }
    return facts;
  }

  private static LogicalFacts define(Column column, Expr value, LogicalFacts facts) {
    if (withoutHarmlessCast(value) instanceof ColumnOrLiteral operand) {
      return facts.withEqual(column, operand);
    }
    Optional<Column> ofEitherSide = coalescedKeys(value, facts);
    if (ofEitherSide.isPresent()) {
      return facts.withEqual(column, ofEitherSide.get());
    }
    // -0.0 equals 0.0 but casts to different text, so equal DOUBLEs do not determine the values
    // computed from them.
    List<Column> arguments = value.columns().toList();
    return arguments.stream().anyMatch(argument -> argument.type().equalValuesMayDiffer())
        ? facts
        : facts.withDependency(ColumnSet.of(arguments), ColumnSet.of(column));
  }

  private static Optional<Column> coalescedKeys(Expr value, LogicalFacts facts) {
    Expr bare = withoutHarmlessCast(value);
    if (!(bare instanceof FunctionCall call) || call.function() != ScalarFunction.COALESCE) {
      return bare instanceof Column column ? Optional.of(column) : Optional.empty();
    }
    List<Column> columns =
        call.arguments().stream().flatMap(one -> coalescedKeys(one, facts).stream()).toList();
    return columns.size() == call.arguments().size() ? facts.coalesced(columns) : Optional.empty();
  }

  private static Expr withoutHarmlessCast(Expr value) {
    return value instanceof FunctionCall call
            && (call.function() == ScalarFunction.CAST
                || call.function() == ScalarFunction.TRIM_SCALE)
            && call.argument(0).type().castsToEqualKey(call.type())
        ? withoutHarmlessCast(call.argument(0))
        : value;
  }

  public static LogicalFacts join(Join join, LogicalFacts left, LogicalFacts right) {
    List<LogicalFacts> inputs = List.of(left, right);
    return switch (join.kind()) {
      case INNER -> inner(join, left, right);
      case LEFT ->
          outer(join, JoinSide.LEFT, inputs)
              .withKeyPairs(join.keys(), key -> Optional.of(key.left()));
      case RIGHT ->
          outer(join, JoinSide.RIGHT, inputs)
              .withKeyPairs(join.keys(), key -> Optional.of(key.right()));
      case FULL ->
          left.padded()
              .pairedWith(right.padded())
              .withColumns(join.eitherKeys())
              .withKeyPairs(join.keys(), Join.Key::either);
      case SEMI -> matched(join, JoinSide.LEFT, left);
      case ANTI -> left;
    };
  }

  private static LogicalFacts inner(Join join, LogicalFacts left, LogicalFacts right) {
    LogicalFacts facts =
        matched(join, JoinSide.LEFT, left).pairedWith(matched(join, JoinSide.RIGHT, right));
    return filter(
        join.residual(), facts.withEqual(join.keysOn(JoinSide.LEFT), join.keysOn(JoinSide.RIGHT)));
  }

  private static LogicalFacts outer(Join join, JoinSide kept, List<LogicalFacts> inputs) {
    JoinSide padded = kept.other();
    LogicalFacts matches = matched(join, padded, padded.of(inputs));
    return kept.of(inputs).extendedBy(matches, matches.isUnique(join.keysOn(padded)));
  }

  /** The facts about those rows of one side that have a match. */
  private static LogicalFacts matched(Join join, JoinSide side, LogicalFacts input) {
    return input.withNotNull(
        join.keys().stream().filter(key -> !key.nullSafe()).map(key -> key.on(side)).toList());
  }

  public static LogicalFacts aggregate(Aggregate aggregate, LogicalFacts input) {
    List<Column> columns = aggregate.columns(List.of());
    // Without keys there is one row even for empty input, so no fact about the input carries over.
    return aggregate.keys().isEmpty()
        ? LogicalFacts.none(columns).withKey(List.of())
        : input.groupedBy(aggregate.keys()).withColumns(columns);
  }

  public static LogicalFacts window(Window window, LogicalFacts input) {
    LogicalFacts facts =
        input.withColumns(window.calls().stream().map(WindowCall::output).toList());
    for (WindowCall call : window.calls()) {
      if (call instanceof WindowCall.Ranking(Column number, WindowCall.Ranking.Kind kind)
          && kind == WindowCall.Ranking.Kind.ROW_NUMBER) {
        facts = facts.withKey(Stream.concat(window.keys().stream(), Stream.of(number)).toList());
      }
    }
    return facts;
  }

  public static LogicalFacts limit(Limit limit, LogicalFacts input) {
    return limit.count() <= 1 ? input.withKey(List.of()) : input;
  }

  /** Each row is paired with its elements, which the ordinal tells apart. */
  public static LogicalFacts unnest(Unnest unnest, LogicalFacts input) {
    LogicalFacts positions =
        unnest
            .ordinal()
            .map(List::of)
            .map(key -> LogicalFacts.none(key).withKey(key))
            .orElse(LogicalFacts.none(List.of()));
    return input.pairedWith(positions).withColumns(unnest.elements());
  }
}
