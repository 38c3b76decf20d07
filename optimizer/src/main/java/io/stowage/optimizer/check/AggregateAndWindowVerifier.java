package io.stowage.optimizer.check;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.Window;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Checks aggregates and windows, which must see all the rows of a group in one task. */
final class AggregateAndWindowVerifier {
  private AggregateAndWindowVerifier() {}

  static VerifiedOperatorProperties hashed(Aggregate aggregate, VerifiedOperatorProperties input) {
    return aggregate(aggregate, input, List.of());
  }

  static VerifiedOperatorProperties streamed(
      StreamAggregate stream, VerifiedOperatorProperties input) {
    List<Column> keys = stream.aggregate().keys();
    List<Column> segment = stream.segment();
    PlanRejection.require(keys.containsAll(segment), "its segment is not among its keys");
    requireGroupedBy(segment, input);
    boolean oneGroupEach = input.facts().determine(segment, keys);
    return aggregate(
        stream.aggregate(), input, oneGroupEach ? input.order() : input.orderWithin(segment));
  }

  static VerifiedOperatorProperties partial(
      PartialAggregate partial, VerifiedOperatorProperties input) {
    input.requireOneCopy();
    input.requireReadable(partial.aggregate().inputs());
    List<Column> columns = partial.columns(List.of());
    Set<Column> blanked = new HashSet<>(columns);
    partial.aggregate().keys().forEach(blanked::remove);
    return new VerifiedOperatorProperties(
        columns, blanked, input.facts(), DeliveredProperties.unordered(input.distribution()));
  }

  static VerifiedOperatorProperties window(Window window, VerifiedOperatorProperties input) {
    List<Column> keys = window.keys();
    input.requireReadable(keys);
    input.requireSortable(window.order());
    requireTogether(keys, input);
    requireGroupedBy(keys, input);
    input.require(
        input.implies(input.order(), keys, window.order()),
        () -> "each group sorted by " + PlanPrinter.bare().order(window.order()));
    return withCalls(window, input);
  }

  /** A step of a window that many tasks share. Its summary is absent until its rows are there. */
  static VerifiedOperatorProperties spread(
      SpreadWindow spread, List<VerifiedOperatorProperties> inputs) {
    Window window = spread.window();
    VerifiedOperatorProperties input = inputs.getFirst();
    input.requireOneCopy();
    input.requireReadable(window.keys());
    input.requireSortable(window.order());
    PlanRejection.require(window.rankLimit().isEmpty(), "it has a limit on ranks");
    PlanRejection.require(
        inputs.size() == 1
            || (inputs.size() == 2
                && spread.readsSummary()
                && inputs.getLast().isReplicated()
                && inputs.getLast().columns().equals(spread.summarizer().columns(List.of()))),
        "its second input is not its summary");
    if (spread.step() == SpreadWindow.Step.TOTALS) {
      PlanRejection.require(
          window.calls().stream().allMatch(AggregateAndWindowVerifier::seesWholePartition),
          "it needs more than totals");
      return withCalls(window, input);
    }
    PlanRejection.require(
        SpreadWindow.canRunInRanges(window),
        "a function may need any number of another range's rows");
    input.requireSortedBy(spread.rowOrder());
    input.require(
        SinkOperatorVerifier.areRangesInOrder(spread.rangeOrder(), input)
            && input.keepsTogether(spread.rangeOrder().stream().map(SortKey::column).toList()),
        () -> "ranges of " + PlanPrinter.bare().order(spread.rangeOrder()));
    return switch (spread.step()) {
      case SUMMARY -> {
        VerifiedFacts facts = new VerifiedFacts(input.facts().variables());
        yield new VerifiedOperatorProperties(
            spread.columns(List.of()), facts, Distribution.SCATTERED, List.of());
      }
      // An operator above that relied on the ranges could have them cut into other tasks.
      case ACROSS_RANGES ->
          withCalls(window, input).delivering(Distribution.SCATTERED, input.order());
      case RANGES, TOTALS -> input;
    };
  }

  private static boolean seesWholePartition(WindowCall call) {
    return call instanceof WindowCall.FramedAggregate framed
        && framed.frame().start().isEmpty()
        && framed.frame().end().isEmpty();
  }

  private static VerifiedOperatorProperties withCalls(
      Window window, VerifiedOperatorProperties input) {
    List<Column> keys = window.keys();
    VerifiedFacts facts = input.facts().copy();
    for (WindowCall call : window.calls()) {
      input.requireReadable(call.inputs().toList());
      facts.define(List.of(call.output()));
      if (call instanceof WindowCall.Ranking
          || call instanceof WindowCall.Ntile
          || (call instanceof WindowCall.FramedAggregate(AggregateCall aggregate, _)
              && counts(aggregate))) {
        facts.addNotNull(call.output());
      }
      if (call instanceof WindowCall.Ranking(Column number, WindowCall.Ranking.Kind kind)
          && kind == WindowCall.Ranking.Kind.ROW_NUMBER) {
        facts.addKey(Stream.concat(keys.stream(), Stream.of(number)).toList());
      }
    }
    return new VerifiedOperatorProperties(
        window.columns(List.of(input.columns())), input.blanked(), facts, input.delivered());
  }

  private static VerifiedOperatorProperties aggregate(
      Aggregate aggregate, VerifiedOperatorProperties input, List<SortKey> order) {
    List<Column> keys = aggregate.keys();
    requireArguments(aggregate, input);
    PlanRejection.require(
        aggregate.dependent().isEmpty()
            || (!aggregate.distinguishingKeys().isEmpty()
                && input.facts().determine(aggregate.distinguishingKeys(), aggregate.dependent())),
        "it would merge groups that differ in a key which it takes for dependent");
    if (!input.isReplicated()) {
      requireTogether(keys, input);
    }
    // Without keys there is a row even if the input has none, so nothing carries over.
    VerifiedFacts facts =
        keys.isEmpty() ? new VerifiedFacts(input.facts().variables()) : input.facts().copy();
    facts.define(aggregate.calls().stream().map(AggregateCall::output).toList());
    facts.addKey(keys);
    for (AggregateCall call : aggregate.calls()) {
      boolean seesValue =
          !keys.isEmpty()
              && call.filter().isEmpty()
              && call.argument().filter(input.facts()::isNotNull).isPresent();
      if (counts(call)
          || (seesValue
              && !EnumSet.of(
                      AggregateFunction.VAR_SAMP,
                      AggregateFunction.COVAR_SAMP,
                      AggregateFunction.CORR)
                  .contains(call.function()))) {
        facts.addNotNull(call.output());
      }
    }
    return new VerifiedOperatorProperties(
        aggregate.columns(List.of()),
        facts,
        input.distribution(),
        keys.isEmpty() ? List.of() : order);
  }

  private static void requireArguments(Aggregate aggregate, VerifiedOperatorProperties input) {
    if (aggregate.states().isEmpty()) {
      PlanRejection.require(
          input.blanked().isEmpty(), "it takes a partial aggregate's states for rows");
      input.requireReadable(aggregate.inputs());
    } else {
      input.requireReadable(aggregate.keys());
      PlanRejection.require(
          input.blanked().contains(aggregate.states().get().marker())
              && input.columns().containsAll(new PartialAggregate(aggregate).columns(List.of())),
          "its input is not that of its partial aggregate");
    }
  }

  private static boolean counts(AggregateCall call) {
    return call.function() == AggregateFunction.COUNT;
  }

  private static void requireTogether(List<Column> keys, VerifiedOperatorProperties input) {
    input.require(
        input.keepsTogether(keys),
        () -> "rows that agree in [" + PlanPrinter.bare().exprs(keys) + "] in one task");
  }

  private static void requireGroupedBy(List<Column> keys, VerifiedOperatorProperties input) {
    input.require(
        input.isGroupedBy(keys), () -> "rows grouped by [" + PlanPrinter.bare().exprs(keys) + "]");
  }
}
