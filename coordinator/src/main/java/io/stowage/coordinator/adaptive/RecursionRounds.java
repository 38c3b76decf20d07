package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.type.DataSize;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Computes a {@link RecursiveRows}. Each round is a small plan of its own, which is planned from
 * the measured size of the round before, checked, and held to the byte bound like any other. A
 * round's rows stay on the workers that made them, and the next plan knows how they are
 * partitioned. So a step that joins on a key which it passes on moves nothing.
 *
 * <p>A plan describes its finished inputs by a leaf each, and not by their history, so the
 * thousandth round costs no more than the first.
 */
final class RecursionRounds {
  static final int MOST_ROUNDS = 10_000;

  /** So many rounds' outputs are copied into one, so that no plan reads very many. */
  private static final int OUTPUTS_AT_ONCE = 64;

  private final JobPlan job;
  private final List<Column> columns;
  private final RecursiveRows.Rounds rounds;
  private final RoundRunner runner;
  private final int firstFreeColumnId;

  /** What the job's own runner does for a recursion. */
  interface RoundRunner {
    /** An id that no output of the attempt has, and that is greater than all before. */
    int newOutputId();

    /**
     * Runs a plan's materialized subplans, and not its root.
     *
     * @param finished the subplans that have run already
     * @param isPlanned false if the optimizer is yet to choose its algorithms and exchanges
     * @param kept outputs that later plans will read
     */
    void run(JobPlan plan, Set<Integer> finished, boolean isPlanned, Set<Integer> kept)
        throws InterruptedException;

    StageExecution stage(int id);
  }

  /** A finished output, and where it has each of the recursion's columns. */
  private record RoundOutput(int id, List<Integer> positions) {}

  RecursionRounds(JobPlan job, RecursiveRows rows, RoundRunner runner) {
    this.job = job;
    this.columns = rows.columns();
    this.rounds = rows.rounds().orElseThrow();
    this.runner = runner;
    this.firstFreeColumnId =
        1
            + job.nodes()
                .flatMap(node -> node.columns().stream())
                .mapToInt(Column::id)
                .max()
                .orElse(0);
  }

  /** The subplans of a job that run only within rounds, and so never as they are. */
  static Set<Integer> repeatedIn(JobPlan job) {
    return job.materialized().values().stream()
        .flatMap(plan -> RecursiveRows.roundsOf(plan.operator()).stream())
        .flatMap(rounds -> repeatedIn(job, rounds).stream())
        .collect(Collectors.toSet());
  }

  private static Set<Integer> repeatedIn(JobPlan job, RecursiveRows.Rounds rounds) {
    Set<Integer> repeated = new HashSet<>(Set.of(rounds.next().outputId()));
    rounds.supplied().forEach(scan -> repeated.add(scan.outputId()));
    job.materialized()
        .forEach(
            (id, plan) -> {
              if (!Collections.disjoint(ReadyFragmentFinder.materializedInputs(plan), repeated)) {
                repeated.add(id);
              }
            });
    return repeated;
  }

  /** Runs all rounds, and leaves all their rows as the output of this id. */
  void run(int id) throws InterruptedException {
    RoundOutput previous = new RoundOutput(rounds.first().outputId(), rounds.first().positions());
    List<RoundOutput> outputs = new ArrayList<>(List.of(previous));
    int united = 0;
    for (int round = 1; hasRows(previous); round++) {
      if (round > MOST_ROUNDS) {
        throw new StowageException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a recursive query has not ended after %,d rounds; if its rows have a cycle, use UNION, or keep the path in an array and test it"
                .formatted(MOST_ROUNDS));
      }
      Function<MaterializedScan, RoundOutput> results = nextRound(previous, outputs);
      previous = results.apply(rounds.next());
      if (rounds.all().isPresent()) {
        outputs.set(0, results.apply(rounds.all().get()));
      } else if (hasRows(previous)) {
        outputs.add(previous);
      }
      List<RoundOutput> recent = outputs.subList(united, outputs.size());
      if (recent.size() == OUTPUTS_AT_ONCE) {
        RoundOutput all = union(runner.newOutputId(), recent, outputs);
        recent.clear();
        outputs.add(all);
        united++;
      }
    }
    var _ = union(id, outputs, outputs);
  }

  private boolean hasRows(RoundOutput output) {
    return runner.stage(output.id()).output().rows() > 0;
  }

  /** Runs a round, and returns the output that each of its subplans has left. */
  private Function<MaterializedScan, RoundOutput> nextRound(
      RoundOutput previous, List<RoundOutput> outputs) throws InterruptedException {
    RoundPlan plan = new RoundPlan();
    Map<Integer, UnaryOperator<MaterializedScan>> redirects = new HashMap<>();
    redirects.put(rounds.previous().outputId(), supplying(rounds.previous(), previous));
    rounds
        .earlier()
        .ifPresent(
            earlier -> redirects.put(earlier.outputId(), supplying(earlier, outputs.getFirst())));
    Set<Integer> repeated = repeatedIn(job, rounds);

    for (var entry : job.materialized().entrySet()) {
      if (repeated.contains(entry.getKey()) && !redirects.containsKey(entry.getKey())) {
        int id = runner.newOutputId();
        plan.steps.put(id, plan.redirected(entry.getValue(), redirects));
        redirects.put(
            entry.getKey(), scan -> new MaterializedScan(id, scan.columns(), scan.positions()));
      }
    }
    Function<MaterializedScan, RoundOutput> results =
        scan ->
            new RoundOutput(
                Objects.requireNonNull(redirects.get(scan.outputId())).apply(scan).outputId(),
                scan.positions());
    plan.run(results.apply(rounds.all().orElse(rounds.next())).id(), false, outputs);
    return results;
  }

  /** Makes the readers of a subplan that stands for some rows read those rows. */
  private static UnaryOperator<MaterializedScan> supplying(
      MaterializedScan standIn, RoundOutput rows) {
    return scan ->
        new MaterializedScan(
            rows.id(),
            scan.columns(),
            scan.positions().stream()
                .map(position -> rows.positions().get(standIn.positions().indexOf(position)))
                .toList());
  }

  private RoundOutput union(int id, List<RoundOutput> parts, List<RoundOutput> outputs)
      throws InterruptedException {
    RoundPlan plan = new RoundPlan();
    List<PhysicalPlan> scans =
        parts.stream()
            .map(
                part ->
                    plan.reading(
                        new MaterializedScan(part.id(), plan.copiesOf(columns), part.positions())))
            .toList();
    List<Distribution> spreads =
        scans.stream()
            .map(scan -> renamed(scan.distribution(), scan.columns(), columns))
            .distinct()
            .toList();
    Distribution common =
        spreads.size() == 1 && spreads.getFirst() instanceof Distribution.Partitioned
            ? spreads.getFirst()
            : Distribution.SCATTERED;
    plan.steps.put(
        id,
        node(
            new UnionAll(columns, scans.stream().map(PhysicalPlan::columns).toList()),
            scans,
            common));
    plan.run(id, true, outputs);
    return new RoundOutput(id, IntStream.range(0, columns.size()).boxed().toList());
  }

  private static PhysicalPlan node(
      PhysicalOperator operator, List<PhysicalPlan> inputs, Distribution spread) {
    return new PhysicalPlan(
        operator,
        inputs,
        DeliveredProperties.unordered(spread),
        inputs.stream().map(PhysicalPlan::estimate).reduce(DataSize.ZERO, DataSize::plus));
  }

  /** A leaf that describes a stage's output, under other columns. */
  static PhysicalPlan describing(StageExecution stage, RecursiveRows leaf) {
    return new PhysicalPlan(
        leaf,
        List.of(),
        DeliveredProperties.unordered(
            renamed(stage.plan().distribution(), stage.plan().columns(), leaf.columns())),
        stage.output());
  }

  /** A distribution in terms of other columns. It is lost if they do not include its keys. */
  private static Distribution renamed(Distribution spread, List<Column> from, List<Column> to) {
    if (!(spread
        instanceof
        Distribution.Partitioned(
            Scheme scheme,
            List<ColumnOrLiteral> keys,
            boolean nullsTogether))) {
      return spread;
    }
    return keys.stream().allMatch(key -> key instanceof Column column && from.contains(column))
        ? new Distribution.Partitioned(
            scheme,
            keys.stream().<ColumnOrLiteral>map(key -> to.get(from.indexOf((Column) key))).toList(),
            nullsTogether)
        : Distribution.SCATTERED;
  }

  /** The subplans of one round, or of one union. */
  private final class RoundPlan {
    private final SequencedMap<Integer, PhysicalPlan> inputs = new LinkedHashMap<>();
    private final SequencedMap<Integer, PhysicalPlan> steps = new LinkedHashMap<>();
    private int nextColumnId = firstFreeColumnId;

    List<Column> copiesOf(List<Column> originals) {
      return originals.stream()
          .map(column -> new Column(nextColumnId++, column.name(), column.type()))
          .toList();
    }

    PhysicalPlan redirected(
        PhysicalPlan node, Map<Integer, UnaryOperator<MaterializedScan>> redirects) {
      return node.operator() instanceof MaterializedScan scan
          ? reading(redirects.getOrDefault(scan.outputId(), same -> same).apply(scan))
          : new PhysicalPlan(
              node.operator(),
              node.inputs().stream().map(input -> redirected(input, redirects)).toList(),
              node.delivered(),
              node.estimate());
    }

    PhysicalPlan reading(MaterializedScan scan) {
      PhysicalPlan source =
          Objects.requireNonNullElseGet(
              steps.get(scan.outputId()),
              () -> inputs.computeIfAbsent(scan.outputId(), this::described));
      Distribution spread =
          renamed(
              source.distribution(),
              scan.positions().stream().map(source.columns()::get).toList(),
              scan.columns());
      return new PhysicalPlan(
          scan, List.of(), DeliveredProperties.unordered(spread), source.estimate());
    }

    private PhysicalPlan described(int finished) {
      StageExecution stage = runner.stage(finished);
      return describing(
          stage, new RecursiveRows(copiesOf(stage.plan().columns()), Optional.empty()));
    }

    void run(int last, boolean isPlanned, List<RoundOutput> outputs) throws InterruptedException {
      SequencedMap<Integer, PhysicalPlan> all = new LinkedHashMap<>(inputs);
      all.putAll(steps);
      PhysicalPlan root =
          node(
              new ResultSink(List.of(), List.of(), List.of()),
              List.of(reading(MaterializedScan.whole(last, List.of()))),
              Distribution.SCATTERED);
      runner.run(
          new JobPlan(all, root),
          inputs.keySet(),
          isPlanned,
          outputs.stream().map(RoundOutput::id).collect(Collectors.toSet()));
    }
  }
}
