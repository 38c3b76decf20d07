package io.stowage.optimizer.explain;

import io.stowage.model.expr.SortKey;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.PlanWalk;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.optimizer.advice.LayoutProposal;
import io.stowage.optimizer.advice.SecondLayoutCandidate;
import io.stowage.optimizer.advice.SecondLayoutCandidateFinder;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The text of EXPLAIN: a plan with the reason for each exchange and sort that it needs, and for
 * each that it skips.
 */
public final class PlanExplanation {
  private final JobPlan plan;
  private final PlanPrinter printer;
  private final PropertyOriginTracer origins;
  private final IdentityHashMap<PhysicalPlan, List<ExplainNote>> notes = new IdentityHashMap<>();
  private final IdentityHashMap<PhysicalPlan, Set<String>> hints = new IdentityHashMap<>();

  public PlanExplanation(JobPlan plan, TableLookup tables) {
    this(plan, Optional.empty(), tables);
  }

  /** Given the query that the plan was made from, it also suggests stored joins. */
  public PlanExplanation(JobPlan plan, Optional<LogicalQuery> query, TableLookup tables) {
    this(plan, query, tables, PlanPrinter.of(plan));
  }

  public PlanExplanation(
      JobPlan plan, Optional<LogicalQuery> query, TableLookup tables, PlanPrinter printer) {
    this.plan = plan;
    this.printer = printer;
    this.origins = new PropertyOriginTracer(plan, tables, printer);
    plan.nodes().forEach(this::explainInputs);
    plan.nodes()
        .forEach(
            node ->
                HiddenKeyFinder.hints(node, plan, tables, printer)
                    .forEach(text -> hint(node, text)));
    SecondLayoutCandidateFinder.of(plan, query, tables)
        .forEach(candidate -> suggest(candidate, tables));
  }

  /**
   * The notes on a node. An exchange or sort carries its own note. A skipped one is noted on the
   * operator that would have needed it.
   */
  public List<ExplainNote> notes(PhysicalPlan node) {
    return List.copyOf(notes.getOrDefault(node, List.of()));
  }

  /**
   * What else may be said of an exchange or a sort: a cast that causes it, or a layout that would
   * remove it.
   */
  public List<String> hints(PhysicalPlan node) {
    return List.copyOf(hints.getOrDefault(node, Set.of()));
  }

  /** The printer that gives columns the names that the notes use. */
  public PlanPrinter printer() {
    return printer;
  }

  /** The plan as a tree, with its estimates. */
  public String text() {
    return text(
        node ->
            "about %,d rows, %,d bytes".formatted(node.estimate().rows(), node.estimate().bytes()));
  }

  /** The plan as a tree, with figures of the caller's for each operator. */
  public String text(Function<PhysicalPlan, String> figures) {
    return PlanPrinter.tree(
        plan,
        node -> {
          String line =
              "%s  {%s}  %s"
                  .formatted(
                      printer.operator(node.operator()),
                      printer.delivered(node.delivered()),
                      figures.apply(node));
          return line.strip()
              + Stream.concat(notes(node).stream().map(ExplainNote::toString), hints(node).stream())
                  .map(note -> "\n  -- " + note)
                  .collect(Collectors.joining());
        });
  }

  /**
   * A line that names the transformation rules that changed a plan, or nothing if there are none.
   */
  public static String describeTransformations(List<String> rules) {
    return rules.isEmpty() ? "" : "Transformed by " + String.join(", ", rules) + ".\n";
  }

  private void suggest(SecondLayoutCandidate candidate, TableLookup tables) {
    LayoutProposal proposal = candidate.proposal();
    String effect =
        candidate.share() < 1
            ? "would keep its rows out of this exchange"
            : "would remove this exchange";
    String text =
        proposal
            .tables()
            .map(tables::get)
            .flatMap(
                table ->
                    table.secondLayouts().stream()
                        .filter(existing -> proposal.isServedBy(table.name(), existing, tables))
                        .map(
                            existing ->
                                "layout %s of %s %s, but %s"
                                    .formatted(
                                        existing.name(),
                                        table.name(),
                                        effect,
                                        whyUnread(table, existing, tables))))
            .findFirst()
            .orElseGet(
                () ->
                    "a layout of %s %s: %s"
                        .formatted(
                            proposal.table(), effect, proposal.sql(proposal.source(tables))));
    hint(candidate.exchange(), text);
  }

  private void hint(PhysicalPlan node, String text) {
    hints.computeIfAbsent(node, _ -> new LinkedHashSet<>()).add(text);
  }

  private static String whyUnread(Table table, SecondLayout layout, TableLookup tables) {
    return layout.isJoin() && !new NamedStoredJoin(table, layout).isCurrent(tables)
        ? "one of its tables has changed since it was built"
        : "it is estimated to cost more or second layouts are not in use";
  }

  private void explainInputs(PhysicalPlan consumer) {
    for (int i = 0; i < consumer.inputs().size(); i++) {
      PhysicalPlan input = consumer.inputs().get(i);
      InputRequirementText.of(consumer.operator(), i == 0 ? JoinSide.LEFT : JoinSide.RIGHT, printer)
          .ifPresent(
              need -> {
                if (NaiveShuffleMeteringPoints.hasNaiveTwin(consumer.operator())) {
                  explainDistribution(consumer, input, need.distribution());
                }
                need.order().ifPresent(order -> explainOrder(consumer, input, order));
              });
    }
  }

  private void explainDistribution(PhysicalPlan consumer, PhysicalPlan input, String need) {
    PhysicalOperator operator = input.operator();
    boolean againstCopies =
        !PropertyOriginTracer.isReplicated(input)
            && consumer.inputs().stream().anyMatch(PropertyOriginTracer::isReplicated);
    if (againstCopies && !movesMissingRows(input)) {
      note(
          consumer,
          ExplainNote.Subject.EXCHANGE,
          false,
          "one input stays where it is, because every worker has the other");
    } else if (operator instanceof Exchange(ExchangeKind movement)) {
      note(input, ExplainNote.Subject.EXCHANGE, true, whyMoved(movement, input.input(), need));
    } else if (operator instanceof Sort
        || operator instanceof TopN
        || operator instanceof UnionAll) {
      input.inputs().forEach(below -> explainDistribution(consumer, below, need));
    } else {
      note(consumer, ExplainNote.Subject.EXCHANGE, false, origins.ofDistribution(input));
    }
  }

  /** Whether an input is a union of a second layout and rows that are moved to it. */
  private static boolean movesMissingRows(PhysicalPlan input) {
    return input.operator() instanceof UnionAll
        && input.inputs().stream()
            .map(part -> part.operator() instanceof Sort ? part.input() : part)
            .anyMatch(part -> part.operator() instanceof Exchange);
  }

  private String whyMoved(ExchangeKind movement, PhysicalPlan rows, String need) {
    return switch (movement) {
      case ExchangeKind.Align _ ->
          "some partitions of the inputs have no worker in common, and only those move";
      case ExchangeKind.Broadcast _ ->
          need + ", and a copy of this input for every worker moves less than repartitioning";
      case ExchangeKind.Repartition _, ExchangeKind.Gather _ ->
          "%s, but the rows are %s (%s)"
              .formatted(
                  need, printer.distribution(rows.distribution()), origins.ofDistribution(rows));
    };
  }

  private void explainOrder(PhysicalPlan consumer, PhysicalPlan input, String need) {
    if (input.operator() instanceof Sort(List<SortKey> order, int presorted) && presorted > 0) {
      String start = printer.order(order.subList(0, presorted));
      note(
          input,
          ExplainNote.Subject.SORT,
          true,
          "%s, but only within each (%s), because %s"
              .formatted(need, start, origins.ofOrder(input.input())));
    } else if (input.operator() instanceof Sort || input.operator() instanceof TopN) {
      note(
          input,
          ExplainNote.Subject.SORT,
          true,
          "%s, but %s".formatted(need, whyUnsorted(input.input())));
    } else {
      String origin = origins.ofOrder(input);
      note(
          consumer,
          ExplainNote.Subject.SORT,
          false,
          origin.isEmpty() ? "the keys are constant or unique" : origin);
      explainSortsFurtherDown(input, need);
    }
  }

  /**
   * A sort may be cheaper below the operator that needs it, if what lies between keeps the order.
   */
  private void explainSortsFurtherDown(PhysicalPlan top, String need) {
    for (PhysicalPlan node :
        PlanWalk.reachable(
            top, it -> isOrdered(it) && !sorts(it) ? plan.sourcesOf(it) : List.of())) {
      if (isOrdered(node) && sorts(node)) {
        notes.putIfAbsent(
            node,
            new ArrayList<>(
                List.of(new ExplainNote(ExplainNote.Subject.SORT, true, need + ", further up"))));
      }
    }
  }

  private static boolean isOrdered(PhysicalPlan node) {
    return !node.delivered().order().isEmpty();
  }

  private static boolean sorts(PhysicalPlan node) {
    return node.operator() instanceof Sort || node.operator() instanceof TopN;
  }

  private String whyUnsorted(PhysicalPlan rows) {
    return rows.operator() instanceof Exchange
        ? "they come out of an exchange in no order"
        : "they do not come so (%s)".formatted(origins.ofDistribution(rows));
  }

  private void note(PhysicalPlan node, ExplainNote.Subject subject, boolean kept, String reason) {
    List<ExplainNote> own = notes.computeIfAbsent(node, _ -> new ArrayList<>());
    ExplainNote note = new ExplainNote(subject, kept, reason);
    if (kept) {
      own.removeIf(earlier -> earlier.subject() == subject && earlier.kept());
    }
    if (!own.contains(note)) {
      own.add(note);
    }
  }
}
