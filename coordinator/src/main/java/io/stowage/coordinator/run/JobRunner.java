package io.stowage.coordinator.run;

import io.stowage.catalog.job.Change;
import io.stowage.catalog.job.Figures;
import io.stowage.coordinator.dispatch.Dispatcher;
import io.stowage.coordinator.dispatch.Holdings;
import io.stowage.coordinator.dispatch.Pacer;
import io.stowage.coordinator.dispatch.StageRun;
import io.stowage.coordinator.tiling.Slot;
import io.stowage.coordinator.tiling.Tiler;
import io.stowage.coordinator.tiling.Tiling;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Cluster;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Spread;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.Counters;
import io.stowage.model.stage.Piece;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.type.Measure;
import io.stowage.optimizer.Planner;
import io.stowage.optimizer.Settings;
import io.stowage.protocol.engine.Execution;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Runs the plan of one attempt, in waves. A wave runs every stage whose inputs are ready, and
 * leaves each stage's output on the workers that produced it. Those outputs are then measured, and
 * the rest of the job is planned and checked again before any of their bytes move.
 */
public final class JobRunner {
  private static final int MOST_STEPS = 10_000;

  /**
   * An output that has been read is kept, for cheap recovery, if this many of its size would fit in
   * a worker's memory.
   */
  private static final int LINGERING_OUTPUTS = 32;

  /** Stages that only count rows have ids of their own, apart from the plan's. */
  private static final int FIRST_COUNT_ID = 1 << 20;

  private final long attempt;
  private final Holdings holdings;
  private final Settings settings;
  private final Limits limits;
  private final Dispatcher dispatcher;
  private final Ledger ledger;
  private final Replanner replanner;
  private Counters counters = Counters.ZERO;
  private long excessBytes;
  private int nextCountId = FIRST_COUNT_ID;

  /**
   * What an attempt works with.
   *
   * @param holdings the inputs that Begin pinned
   * @param firstTask the lowest task id that the attempt has not used yet
   */
  public record Context(
      long attempt,
      Execution execution,
      Holdings holdings,
      Settings settings,
      Limits limits,
      Pacer pacer,
      int firstTask) {}

  private JobRunner(JobPlan plan, Context context) {
    attempt = context.attempt();
    holdings = context.holdings();
    settings = context.settings();
    limits = context.limits();
    dispatcher =
        new Dispatcher(
            attempt, context.execution(), holdings, context.pacer(), context.firstTask());
    ledger = new Ledger(holdings);
    Cluster cluster = holdings.topology().cluster(1);
    replanner =
        new Replanner(
            plan,
            holdings,
            new Cluster(cluster.workers(), cluster.sliceBounds(), limits.workerMemory()),
            settings,
            context.pacer());
  }

  /**
   * Runs a checked plan. The caller closes the execution when it is done with the output.
   *
   * @throws Unavailable if another attempt may succeed where this one could not
   * @throws InterruptedException if the thread is interrupted, which is how a job is cancelled
   */
  public static Run run(JobPlan plan, Context context) throws InterruptedException {
    return new JobRunner(plan, context).run();
  }

  private Run run() throws InterruptedException {
    for (int step = 0; step < MOST_STEPS; step++) {
      List<StageRun> wave = nextWave();
      if (wave.isEmpty()) {
        continue;
      }
      dispatcher.run(wave, limits.fan());
      excessBytes += ledger.close(wave);
      wave.forEach(this::count);
      if (Fragments.isSame(wave.getLast().plan(), replanner.plan().root())) {
        return finish(wave.getLast());
      }
      replanner.advance(wave, limits.replanning());
      dispatcher.releaseAllBut(
          Fragments.stillRead(replanner.plan(), replanner.finished()),
          limits.workerMemory() / LINGERING_OUTPUTS);
    }
    throw new StowageException(
        SqlState.INTERNAL_ERROR,
        "the job was re-planned %d times without coming to an end".formatted(MOST_STEPS));
  }

  /** The stages that may run now; none if the plan had to change first. */
  private List<StageRun> nextWave() throws InterruptedException {
    Adaptation before = adaptation();
    List<Fragments.Fragment> ready =
        Fragments.ready(replanner.plan(), replanner.finished(), before::isFed);
    dispatcher.restore(
        ready.stream()
            .flatMap(fragment -> Fragments.heldInputs(fragment.plan()).stream())
            .distinct()
            .toList());
    List<StageRun> wave = new ArrayList<>();
    for (Fragments.Fragment fragment : ready) {
      Move move = adaptation().decide(fragment);
      while (move instanceof Move.Count(PhysicalPlan input, long bytes)) {
        countFirstRows(input, bytes);
        move = adaptation().decide(fragment);
      }
      if (move instanceof Move.Launch launch) {
        replanner.adopt(launch);
        ledger.open(launch.stage(), launch.slots());
        wave.add(
            new StageRun(
                replanner.idFor(launch.stage(), wave.size()),
                launch.stage(),
                launch.sampling(),
                launch.slots()));
      } else if (wave.isEmpty() && move instanceof Move.Replan replan) {
        replanner.heed(replan, limits.replanning());
        break;
      }
    }
    return wave;
  }

  private Adaptation adaptation() {
    boolean mayBroadcast = settings.broadcast() && settings.planner() != Planner.NAIVE;
    return new Adaptation(holdings, ledger, dispatcher.homes(), limits, mayBroadcast);
  }

  /**
   * Reads the first rows of an input in place, until about {@code bytes} are proven. No rows move.
   */
  private void countFirstRows(PhysicalPlan input, long bytes) throws InterruptedException {
    Measure shown = Measure.ZERO;
    PhysicalPlan any = limited(input, 1);
    if (Tiler.tile(any, holdings, dispatcher.homes()) instanceof Tiling.Tiled(List<Slot> slots)
        && !slots.isEmpty()) {
      double rowBytes = (double) input.estimate().bytes() / input.estimate().rows();
      long rowsPerTask = 1 + (long) (2 * bytes / rowBytes / slots.size());
      StageRun stage =
          new StageRun(nextCountId++, limited(input, rowsPerTask), Optional.empty(), slots);
      dispatcher.run(List.of(stage), limits.fan());
      dispatcher.release(stage);
      count(stage);
      shown =
          stage.reports().stream()
              .map(report -> report.nodes().get(1))
              .reduce(Measure.ZERO, Measure::plus);
    }
    ledger.prove(input, shown);
  }

  private static PhysicalPlan limited(PhysicalPlan input, long rows) {
    return new PhysicalPlan(
        new PartialLimit(rows), List.of(input), input.delivered(), input.estimate());
  }

  private void count(StageRun stage) {
    counters = stage.reports().stream().map(TaskReport::counters).reduce(counters, Counters::plus);
  }

  private Run finish(StageRun last) throws InterruptedException {
    Product product;
    if (last.plan().operator() instanceof TableWrite write) {
      product = new Product.Files(contents(write, last));
    } else {
      dispatcher.restore(List.of(last.id()));
      List<Piece> pieces =
          last.pieces().stream().filter(piece -> piece.measure().rows() > 0).toList();
      product = new Product.Rows(((Result) last.plan().operator()).fields(), pieces);
    }
    return new Run(product, replanner.plan(), ledger.measured(), figures(last));
  }

  private Change.Contents contents(TableWrite write, StageRun stage) {
    Layout layout = write.layout();
    if (layout.spread() instanceof Spread.Unpartitioned && write.write().spread().isEmpty()) {
      layout =
          new Layout(new Spread.Unpartitioned(Math.max(1, stage.slots().size())), layout.order());
    }
    List<Field> fields = write.write().fields();
    List<DataFile> files =
        stage.reports().stream().flatMap(report -> report.files().stream()).toList();
    return new Change.Contents(
        fields,
        layout,
        UniqueKeys.of(write.uniqueKeys(), layout, stage.reports()),
        Summaries.merge(stage.reports(), fields.size()),
        files);
  }

  private Figures figures(StageRun last) {
    List<PhysicalOperator> operators =
        replanner.plan().nodes().map(PhysicalPlan::operator).toList();
    return new Figures(
        0,
        replanner.time().toMillis(),
        0,
        new Counters(
            counters.scannedRows(),
            counters.sortedRows(),
            counters.spilledBytes(),
            ledger.shuffledBytes(),
            counters.wireBytes() + dispatcher.relayed().wireBytes(),
            counters.localWireBytes() + dispatcher.relayed().localWireBytes(),
            counters.replicaBytes()),
        ledger.naiveBytes(),
        excessBytes + dispatcher.repeatedBytes(),
        0,
        (int) operators.stream().filter(Exchange.class::isInstance).count(),
        (int) operators.stream().filter(Sort.class::isInstance).count(),
        last.output().rows(),
        replanner.changes(),
        dispatcher.retries(),
        dispatcher.workers(),
        Optional.empty());
  }
}
