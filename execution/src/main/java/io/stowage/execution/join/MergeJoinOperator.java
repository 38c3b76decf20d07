package io.stowage.execution.join;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.MergeJoin;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins two sorted inputs. The input whose order the output keeps is called the probe side, and the
 * other the build side. The build side is read by {@link MergeJoinBuildReader}, a few complete key
 * groups at a time.
 *
 * <p>If the inputs are sorted by only the first join keys, a small hash table on all keys is built
 * for each set of key groups. A key with more build rows than fit in memory is handed to a hash
 * join, which can spill and still keep the probe side's order.
 */
public final class MergeJoinOperator implements BatchOperator {
  private final TaskContext context;
  private final ProbeBuildJoinSpec roles;
  private final int sortedKeys;
  private final BatchOperator probeInput;
  private final MergeJoinBuildReader buildReader;
  private final JoinOutputProducer producer;
  private final MergeJoinKeyMatcher match;
  private final List<Column> columns;
  private final @Nullable FullJoinOrder fullOrder;
  private final EqualKeyRuns probeRuns = new EqualKeyRuns();
  private @Nullable MergeJoinKeyRuns probe;
  private MergeJoinBuildReader.@Nullable InMemory keyGroups;
  private @Nullable BiConsumer<Batch, JoinMatchCandidates> finder;
  private @Nullable BatchOperator hotKey;

  /** The hot key, while the probe rows before it are still to be returned. */
  private @Nullable Batch beforeHotKey;

  private boolean buildEnded;

  public MergeJoinOperator(
      TaskContext context, MergeJoin plan, BatchOperator left, BatchOperator right) {
    this(context, plan, left, right, false);
  }

  /**
   * With {@code keepsOrder}, a FULL join that hashes no key returns its rows in the keys' order.
   */
  public MergeJoinOperator(
      TaskContext context,
      MergeJoin plan,
      BatchOperator left,
      BatchOperator right,
      boolean keepsOrder) {
    this.fullOrder = keepsOrder && !plan.orderOfEither().isEmpty() ? new FullJoinOrder(plan) : null;
    this.columns = plan.join().output();
    Join join = fullOrder == null ? plan.join() : fullOrder.join();
    JoinSide build = join.kind() == JoinKind.RIGHT ? JoinSide.LEFT : JoinSide.RIGHT;
    List<BatchOperator> inputs =
        List.of(
            new JoinInputProjection(join, JoinSide.LEFT, left),
            new JoinInputProjection(join, JoinSide.RIGHT, right));
    this.context = context;
    this.sortedKeys = plan.directions().size();
    this.probeInput = build.other().of(inputs);
    this.roles =
        new ProbeBuildJoinSpec(join, build, probeInput.columns(), build.of(inputs).columns());
    this.buildReader =
        new MergeJoinBuildReader(
            context, build.of(inputs), sortedKeys, hashesKeyGroups() ? roles.keyCount() : 0);
    this.producer = new JoinOutputProducer(context, roles, roles.unpairedProbeRows());
    this.match = new MergeJoinKeyMatcher(plan.directions());
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public void allowReuse() {
    probeInput.allowReuse();
    buildReader.allowReuse();
  }

  @Override
  public @Nullable Batch next() {
    Batch rows = nextJoined();
    return rows == null || fullOrder == null ? rows : fullOrder.withoutKeys(rows);
  }

  private @Nullable Batch nextJoined() {
    while (true) {
      Batch rows = hotKey != null ? nextOfHotKey(hotKey) : producer.next();
      if (rows != null) {
        return fullOrder == null || keyGroups == null
            ? rows
            : fullOrder.interleave(rows, keyGroups, producer);
      }
      hotKey = null;
      if (buildEnded) {
        return roles.unpairedProbeRows() == UnpairedRowOutputMode.UNMATCHED
            ? nextBeyondBuild()
            : null;
      }
      MergeJoinKeyRuns runs = pendingProbe();
      if (runs != null && keyGroups != null && match.buildRun < keyGroups.to()) {
        int from = runs.starts[match.probeRun];
        match.walk(runs, keyGroups.runs(), keyGroups.to(), producer.candidates());
        int to = runs.starts[match.probeRun];
        if (hashesKeyGroups() && from < to) {
          lookUp(runs.rows, from, to, keyGroups);
        }
        producer.setProbe(runs.rows, from, to);
        continue;
      }
      rows = producer.nextOfBuild();
      if (rows != null
          || (runs == null && roles.unpairedBuildRows() == UnpairedRowOutputMode.NONE)) {
        return rows;
      }
      nextKeyGroups();
    }
  }

  /** A hash join that returns unmatched build rows keeps no order, so it gets just its one key. */
  private @Nullable Batch nextOfHotKey(BatchOperator join) {
    MergeJoinKeyRuns runs = beforeHotKey == null ? null : pendingProbe();
    if (beforeHotKey != null && runs != null) {
      int from = match.probeRun;
      match.skipTo(runs, beforeHotKey);
      if (from < match.probeRun) {
        return probeRunsAlone(runs, from, match.probeRun);
      }
    }
    beforeHotKey = null;
    return join.next();
  }

  private boolean hashesKeyGroups() {
    return sortedKeys < roles.keyCount();
  }

  /** Replaces the candidates that agree in the sorted keys by those that agree in all. */
  private void lookUp(Batch rows, int from, int to, MergeJoinBuildReader.InMemory build) {
    if (finder == null) {
      JoinHashTable table =
          new JoinHashTable(
              roles.buildColumns(),
              roles.keyCount(),
              List.of(build.runs().slice(build.from(), build.to())),
              false);
      producer.setBuild(table.rows(), 0, table.rows().rows());
      finder = table.finder();
    }
    finder.accept(
        JoinInputProjection.keys(rows, roles.keyCount()).slice(from, to), producer.candidates());
    producer.candidates().moveTo(from, to);
  }

  /**
   * Returns the current probe batch, or the next one if all its runs have been consumed, or null at
   * the end.
   */
  private @Nullable MergeJoinKeyRuns pendingProbe() {
    if (probe == null || match.probeRun == probe.count) {
      Batch batch = probeInput.next();
      probe = batch == null ? null : MergeJoinKeyRuns.find(batch, sortedKeys, probeRuns);
      match.probeRun = 0;
    }
    return probe;
  }

  private void nextKeyGroups() {
    keyGroups = null;
    finder = null;
    switch (buildReader.next()) {
      case null -> buildEnded = true;
      case MergeJoinBuildReader.InMemory next -> {
        keyGroups = next;
        match.buildRun = next.from();
        producer.setBuild(
            next.runs().rows, next.runs().starts[next.from()], next.runs().starts[next.to()]);
      }
      case MergeJoinBuildReader.Spilled(Batch key, BatchOperator rows) -> {
        List<BatchOperator> inputs = roles.build().pair(rows, new ProbeRowsUpToKey(key));
        HashJoin plan = new HashJoin(roles.join(), roles.build());
        beforeHotKey = fullOrder == null ? null : key;
        hotKey =
            new HashJoinOperator(
                context,
                plan,
                inputs.get(0),
                inputs.get(1),
                roles.unpairedBuildRows() == UnpairedRowOutputMode.NONE);
      }
    }
  }

  private @Nullable Batch nextBeyondBuild() {
    MergeJoinKeyRuns runs = pendingProbe();
    if (runs == null) {
      return null;
    }
    int from = match.probeRun;
    match.probeRun = runs.count;
    return probeRunsAlone(runs, from, runs.count);
  }

  private @Nullable Batch probeRunsAlone(MergeJoinKeyRuns runs, int from, int to) {
    int[] rows = IntStream.range(runs.starts[from], runs.starts[to]).toArray();
    return producer.probeRowsAlone(runs.rows, rows, rows.length);
  }

  @Override
  public void close() {
    CloseableResource.closeAll(
        hotKey == null
            ? List.of(buildReader, probeInput)
            : List.of(hotKey, buildReader, probeInput));
  }

  /** The probe rows up to and including those of one key. */
  private final class ProbeRowsUpToKey implements BatchOperator {
    private final Batch key;

    ProbeRowsUpToKey(Batch key) {
      this.key = key;
    }

    @Override
    public List<Column> columns() {
      return roles.probeColumns();
    }

    @Override
    public @Nullable Batch next() {
      MergeJoinKeyRuns runs = pendingProbe();
      if (runs == null) {
        return null;
      }
      int from = match.probeRun;
      match.skipThrough(runs, key);
      return from == match.probeRun ? null : runs.slice(from, match.probeRun).compact();
    }

    @Override
    public void close() {}
  }
}
