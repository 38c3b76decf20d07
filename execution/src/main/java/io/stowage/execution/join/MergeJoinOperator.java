package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.Side;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins two sorted inputs. The input whose order the output keeps is called the probe side, and the
 * other the build side. The build side is read by {@link Stretches}, a few complete key groups at a
 * time.
 *
 * <p>If the inputs are sorted by only the first join keys, a small hash table on all keys is built
 * for each set of key groups. A key with more build rows than fit in memory is handed to a hash
 * join, which can spill and still keep the probe side's order.
 */
public final class MergeJoinOperator implements Operator {
  private final TaskContext context;
  private final Roles roles;
  private final int sortedKeys;
  private final Operator probeInput;
  private final Stretches stretches;
  private final Matcher matcher;
  private final RunMatch match;
  private @Nullable Runs probe;
  private Stretches.@Nullable InMemory stretch;
  private @Nullable BiConsumer<Batch, Candidates> finder;
  private @Nullable Operator hotKey;
  private boolean buildEnded;

  public MergeJoinOperator(TaskContext context, MergeJoin plan, Operator left, Operator right) {
    Join join = plan.join();
    Side build = join.kind() == JoinKind.RIGHT ? Side.LEFT : Side.RIGHT;
    List<Operator> inputs =
        List.of(new JoinInput(join, Side.LEFT, left), new JoinInput(join, Side.RIGHT, right));
    this.context = context;
    this.sortedKeys = plan.directions().size();
    this.probeInput = build.other().of(inputs);
    this.roles = new Roles(join, build, probeInput.columns(), build.of(inputs).columns());
    this.stretches =
        new Stretches(
            context, build.of(inputs), sortedKeys, hashesStretches() ? roles.keyCount() : 0);
    this.matcher = new Matcher(context, roles, roles.probeSolo());
    this.match = new RunMatch(plan.directions());
  }

  @Override
  public List<Column> columns() {
    return roles.join().output();
  }

  @Override
  public @Nullable Batch next() {
    while (true) {
      Batch rows = hotKey != null ? hotKey.next() : matcher.next();
      if (rows != null) {
        return rows;
      }
      hotKey = null;
      if (buildEnded) {
        return roles.probeSolo() == Solo.UNMATCHED ? nextBeyondBuild() : null;
      }
      Runs runs = pendingProbe();
      if (runs != null && stretch != null && match.buildRun < stretch.to()) {
        int from = runs.starts[match.probeRun];
        match.walk(runs, stretch.runs(), stretch.to(), matcher.candidates());
        int to = runs.starts[match.probeRun];
        if (hashesStretches() && from < to) {
          lookUp(runs.rows, from, to, stretch);
        }
        matcher.setProbe(runs.rows, from, to);
        continue;
      }
      rows = matcher.nextOfBuild();
      if (rows != null || (runs == null && roles.buildSolo() == Solo.NONE)) {
        return rows;
      }
      nextStretch();
    }
  }

  private boolean hashesStretches() {
    return sortedKeys < roles.keyCount();
  }

  /** Replaces the candidates that agree in the sorted keys by those that agree in all. */
  private void lookUp(Batch rows, int from, int to, Stretches.InMemory build) {
    if (finder == null) {
      BuildTable table =
          new BuildTable(
              roles.buildColumns(),
              roles.keyCount(),
              List.of(build.runs().slice(build.from(), build.to())));
      matcher.setBuild(table.rows(), 0, table.rows().rows());
      finder = table.finder();
    }
    finder.accept(JoinInput.keys(rows, roles.keyCount()).slice(from, to), matcher.candidates());
    matcher.candidates().moveTo(from, to);
  }

  /**
   * Returns the current probe batch, or the next one if all its runs have been consumed, or null at
   * the end.
   */
  private @Nullable Runs pendingProbe() {
    if (probe == null || match.probeRun == probe.count) {
      probe = Runs.read(probeInput, sortedKeys);
      match.probeRun = 0;
    }
    return probe;
  }

  private void nextStretch() {
    stretch = null;
    finder = null;
    switch (stretches.next()) {
      case null -> buildEnded = true;
      case Stretches.InMemory next -> {
        stretch = next;
        match.buildRun = next.from();
        matcher.setBuild(
            next.runs().rows, next.runs().starts[next.from()], next.runs().starts[next.to()]);
      }
      case Stretches.Spilled(Batch key, Operator rows) -> {
        List<Operator> inputs = roles.build().pair(rows, new ProbeThrough(key));
        HashJoin plan = new HashJoin(roles.join(), roles.build());
        hotKey =
            new HashJoinOperator(
                context, plan, inputs.get(0), inputs.get(1), roles.buildSolo() == Solo.NONE);
      }
    }
  }

  private @Nullable Batch nextBeyondBuild() {
    Runs runs = pendingProbe();
    if (runs == null) {
      return null;
    }
    int[] rest = IntStream.range(runs.starts[match.probeRun], runs.rows.rows()).toArray();
    match.probeRun = runs.count;
    return matcher.probeRowsAlone(runs.rows, rest, rest.length);
  }

  @Override
  public void close() {
    Resource.closeAll(
        hotKey == null ? List.of(stretches, probeInput) : List.of(hotKey, stretches, probeInput));
  }

  /** The probe rows up to and including those of one key. */
  private final class ProbeThrough implements Operator {
    private final Batch key;

    ProbeThrough(Batch key) {
      this.key = key;
    }

    @Override
    public List<Column> columns() {
      return roles.probeColumns();
    }

    @Override
    public @Nullable Batch next() {
      Runs runs = pendingProbe();
      if (runs == null) {
        return null;
      }
      int from = match.probeRun;
      match.skipThrough(runs, key);
      return from == match.probeRun ? null : runs.slice(from, match.probeRun);
    }

    @Override
    public void close() {}
  }
}
