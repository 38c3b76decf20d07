package io.stowage.coordinator.adaptive;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import io.stowage.coordinator.adaptive.OutputSizeUpperBound.KeyRepeats;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.taskplanning.NaiveExchangePointFinder;
import io.stowage.coordinator.taskplanning.TaskPlacement;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.model.type.DataSize;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a transformed plan within the byte bound of the job's <em>plain</em> plan, which has no
 * transformations. Only estimates say that a transformation pays, so its operators earn nothing. A
 * stage of it may move rows on one of two grounds:
 *
 * <ul>
 *   <li>The plan is <b>sure to finish</b>: what it has moved, and the most that its remaining
 *       operators can move, is no more than the naive plan is proven to move.
 *   <li>It can <b>still give way</b>: the plain plan is {@linkplain SureSavings sure to save} all
 *       that has been moved.
 * </ul>
 *
 * <p>Say that the naive plan joins 100 MB of weighings with 10 MB of parcels. An early aggregate
 * leaves 1 MB of the weighings, with one row for each key, so the join returns at most one row for
 * each parcel, or 40 MB. The plan is sure to finish with 51 MB. If the aggregate leaves 90 MB, and
 * the plain plan saves nothing, the job goes on with the plain plan before any row has moved.
 */
final class TransformedPlanGuard {
  /**
   * Each task counts an equal share at first, and then so many times that, in case others have few
   * rows.
   */
  private static final int MOST_SKEW = 64;

  private static final int LEAST_GROWTH = 2;

  private final JobPlan plain;
  private final AttemptDataTracker data;
  private final ShuffleBudget plainBudget;
  private final InPlaceRowCounter counter;
  private final SureSavings savings;

  /** The inputs that the naive plan moves, and of which something can be known before it runs. */
  private final List<PhysicalPlan> naiveInputs;

  private final Set<PhysicalPlan> exhausted = Sets.newIdentityHashSet();
  private final Map<Scan, KeyRepeats> countedKeys = new HashMap<>();
  private long movedBytes;
  private long spareBytes;
  private boolean isSureToFinish;

  TransformedPlanGuard(
      JobPlan plain, AttemptDataTracker data, TaskPlacement placement, InPlaceRowCounter counter) {
    this.plain = plain;
    this.data = data;
    this.counter = counter;
    plainBudget = new ShuffleBudget(data, ExtraOperators.none());
    List<PhysicalPlan> trees =
        ReadyFragmentFinder.unfinished(plain, RecursionRounds.repeatedIn(plain)).toList();
    savings = new SureSavings(plain, trees, data, placement);
    naiveInputs =
        trees.stream()
            .flatMap(PhysicalPlan::nodes)
            .filter(plainBudget.extras()::hasNaiveTwin)
            .flatMap(NaiveShuffleMeteringPoints::movedInputs)
            .map(this::sourceOf)
            .filter(input -> input.nodes().noneMatch(TransformedPlanGuard::readsOtherTree))
            .toList();
  }

  private PhysicalPlan sourceOf(PhysicalPlan input) {
    return input.operator() instanceof MaterializedScan scan
            && Set.copyOf(scan.positions()).size()
                == plain.materialized(scan.outputId()).columns().size()
        ? plain.materialized(scan.outputId())
        : input;
  }

  private static boolean readsOtherTree(PhysicalPlan node) {
    return node.operator() instanceof MaterializedScan || node.operator() instanceof RecursiveRows;
  }

  /** From then on the plain plan may no longer be possible. */
  boolean isSureToFinish() {
    return isSureToFinish;
  }

  /** What the naive plan is proven to move. */
  long naiveBytes() {
    return naiveInputs.stream().mapToLong(plainBudget::provenBytes).sum();
  }

  /**
   * Charges a stage of the job's plan that moves so many bytes, or returns false if it may not run.
   * A plan that is sure to finish may always repartition, since it was shown to have the bytes.
   */
  boolean admit(
      FragmentDecision.Launch launch, long bytes, MidQueryReplanner job, List<PhysicalPlan> running)
      throws InterruptedException {
    boolean isAllowed;
    if (isSureToFinish
        && launch
            .stage()
            .nodes()
            .noneMatch(node -> node.operator() instanceof Exchange(ExchangeKind.Broadcast _))) {
      isAllowed = true;
    } else if (ReadyFragmentFinder.isSame(launch.subtree(), job.plan().root())) {
      isAllowed = allows(bytes, 0);
    } else {
      isAllowed = bytes == 0 || allowsBeforeOthers(launch.subtree(), bytes, job, running);
    }
    movedBytes += isAllowed ? bytes : 0;
    return isAllowed;
  }

  /** As a last resort, it finds out how many rows of a table a semi join can keep for each key. */
  private boolean allowsBeforeOthers(
      PhysicalPlan stage, long bytes, MidQueryReplanner job, List<PhysicalPlan> running)
      throws InterruptedException {
    List<PhysicalPlan> others =
        ReadyFragmentFinder.notStarted(
            job.plan(), job.finished(), Stream.concat(Stream.of(stage), running.stream()).toList());
    ToDoubleFunction<Map<Scan, KeyRepeats>> rest =
        keys -> new UpperBoundDerivation(job.plan(), job.finished(), keys, data).bytesToRun(others);
    if (allows(bytes, rest.applyAsDouble(countedKeys))) {
      return true;
    }
    Map<Scan, KeyRepeats> atBest = new HashMap<>(countedKeys);
    Map<Scan, PhysicalPlan> uncounted = new LinkedHashMap<>();
    for (PhysicalPlan node : stage.nodes().toList()) {
      if (node.operator() instanceof PhysicalJoin semi
          && semi.join().kind() == JoinKind.SEMI
          && !semi.join().keys().isEmpty()
          && node.input().operator() instanceof TableScan table
          && !NaiveExchangePointFinder.isReplicated(node.input())
          && !atBest.containsKey(table.scan())) {
        atBest.put(
            table.scan(),
            new KeyRepeats(semi.join().keysOn(JoinSide.LEFT).stream().distinct().toList(), 1));
        uncounted.put(table.scan(), node.input());
      }
    }
    if (isSureToFinish
        || (double) (movedBytes + bytes) + rest.applyAsDouble(atBest)
            > (double)
                naiveInputs.stream()
                    .mapToLong(this::expectedBytes)
                    .reduce(0, LongMath::saturatedAdd)) {
      return false;
    }
    for (var scan : uncounted.entrySet()) {
      List<Column> columns = Objects.requireNonNull(atBest.get(scan.getKey())).columns();
      countedKeys.put(
          scan.getKey(),
          new KeyRepeats(columns, counter.mostRowsOfOneKey(scan.getValue(), columns)));
    }
    return allows(bytes, rest.applyAsDouble(countedKeys));
  }

  /**
   * Whether a stage may move so many bytes, after which the rest of the plan can be run with at
   * most {@code rest}. It counts rows if that is likely to prove enough.
   */
  private boolean allows(long bytes, double rest) throws InterruptedException {
    // Stages run on while rows are counted, and must not be granted what this sum relies on.
    spareBytes = 0;
    long moved = movedBytes + bytes;
    long most = (long) Math.ceil((double) moved + rest);
    if (naiveBytes() < most && !isSureToFinish && rest > 0 && provesSavings(moved)) {
      return true;
    }
    if (!proves(this::naiveBytes, naiveInputs, most)) {
      return false;
    }
    isSureToFinish = true;
    spareBytes = naiveBytes() - most;
    return true;
  }

  /** What running stages may move further, since the rest of the plan cannot need it. */
  long spareBytes() {
    return spareBytes;
  }

  void grant(long bytes) {
    spareBytes -= bytes;
    movedBytes += bytes;
  }

  /** Takes over the sizes of those inputs that the transformed plan has computed too. */
  void learnFrom(Map<PhysicalPlan, DataSize> measured) {
    for (PhysicalPlan input : naiveInputs) {
      measured.forEach(
          (node, size) -> {
            if (haveSameOperators(node, input)) {
              plainBudget.recordLowerBound(input, size);
            }
          });
    }
  }

  /** A window that has run has its summary for a further input, which changes none of its rows. */
  private static boolean haveSameOperators(PhysicalPlan a, PhysicalPlan b) {
    return a.operator().equals(b.operator())
        && IntStream.range(0, Math.min(a.inputs().size(), b.inputs().size()))
            .allMatch(i -> haveSameOperators(a.inputs().get(i), b.inputs().get(i)));
  }

  private boolean provesSavings(long bytes) throws InterruptedException {
    ToLongFunction<PhysicalPlan> proven = plainBudget::provenBytes;
    if (SureSavings.total(savings.best(proven), proven) >= bytes) {
      return true;
    }
    List<SureSavings.Saving> hoped = savings.best(this::expectedBytes);
    return proves(
        () -> SureSavings.total(hoped, proven),
        hoped.stream().flatMap(saving -> saving.inPlace().stream()).toList(),
        bytes);
  }

  /** Counts inputs, the simplest and largest first, until a sum over them reaches {@code bytes}. */
  private boolean proves(LongSupplier sum, List<PhysicalPlan> inputs, long bytes)
      throws InterruptedException {
    while (sum.getAsLong() < bytes) {
      long missing = LongMath.saturatedSubtract(bytes, sum.getAsLong());
      if (bytes == Long.MAX_VALUE
          || inputs.stream().mapToLong(this::expectedGain).reduce(0, LongMath::saturatedAdd)
              < missing) {
        return false;
      }
      PhysicalPlan input =
          inputs.stream()
              .filter(one -> expectedGain(one) > 0)
              .max(
                  Comparator.comparing(
                          (PhysicalPlan one) ->
                              one.nodes().noneMatch(plainBudget.extras()::hasNaiveTwin))
                      .thenComparingLong(this::expectedGain))
              .orElseThrow();
      long wanted = LongMath.saturatedAdd(plainBudget.provenBytes(input), missing);
      if (count(input, wanted) < wanted
          && count(input, LongMath.saturatedMultiply(wanted, MOST_SKEW)) < wanted) {
        exhausted.add(input);
      }
    }
    return true;
  }

  private long count(PhysicalPlan input, long bytes) throws InterruptedException {
    plainBudget.recordLowerBound(
        input,
        NaiveExchangePointFinder.streams(input)
            ? counter.firstRows(input, bytes)
            : counter.firstLocalPairs(input, bytes));
    return plainBudget.provenBytes(input);
  }

  /** Only of such joins are enough pairs to be found without an exchange. */
  private static boolean multipliesRows(PhysicalPlan input) {
    return InPlaceRowCounter.onlyJoinsTables(input)
        && input
            .nodes()
            .filter(node -> node.inputs().isEmpty())
            .allMatch(scan -> scan.estimate().rows() <= input.estimate().rows() / LEAST_GROWTH);
  }

  private long expectedGain(PhysicalPlan input) {
    return expectedBytes(input) - plainBudget.provenBytes(input);
  }

  private long expectedBytes(PhysicalPlan input) {
    boolean canBeCounted =
        (NaiveExchangePointFinder.streams(input) || multipliesRows(input))
            && !NaiveExchangePointFinder.isReplicated(input)
            && !exhausted.contains(input);
    return Math.max(plainBudget.provenBytes(input), canBeCounted ? input.estimate().bytes() : 0);
  }

  /**
   * The plain plan, ready to take over.
   *
   * @param repaying its materialized subplans that save what has been moved. They must run first,
   *     and as they are.
   */
  record Takeover(JobPlan plan, ShuffleBudget budget, Set<Integer> repaying) {}

  Takeover giveWay() {
    plainBudget.borrow(movedBytes);
    JobPlan plan = plain;
    Set<Integer> repaying = new HashSet<>();
    ToLongFunction<SureSavings.Saving> saved = saving -> saving.bytes(plainBudget::provenBytes);
    Iterator<SureSavings.Saving> largestFirst =
        savings.best(plainBudget::provenBytes).stream()
            .sorted(Comparator.comparingLong(saved).reversed())
            .iterator();
    for (long owed = movedBytes; owed > 0; ) {
      SureSavings.Saving next = largestFirst.next();
      int id =
          ReadyFragmentFinder.idOf(plan, next.subtree())
              .orElse(plan.materialized().keySet().stream().reduce(0, Math::max) + 1);
      plan = ReadyFragmentFinder.materialize(plan, next.subtree(), id, next.subtree(), Set.of());
      repaying.add(id);
      owed -= saved.applyAsLong(next);
    }
    return new Takeover(plan, plainBudget, repaying);
  }
}
