package io.stowage.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.RandomVectors;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestTaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class JoinOperatorsTest {
  private static final List<Long> MEMORIES =
      List.of(2000L, 30_000L, TestOperatorStreams.PLENTY, TestOperatorStreams.PLENTY);

  @Property(tries = 500)
  void hashJoinAgreesWithNestedLoops(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    RandomJoinCase job = RandomJoinCase.draw(samples, 0);
    JoinSide build = samples.pick(List.of(JoinSide.values()));
    boolean keepOrder = samples.below(2) == 0 && !job.join().kind().tracksMatchesOf(build);
    try (TestTaskContext scratch = new TestTaskContext(samples.pick(MEMORIES))) {
      BatchOperator join =
          new HashJoinOperator(
              scratch.context(),
              new HashJoin(job.join(), build),
              job.source(samples, JoinSide.LEFT),
              job.source(samples, JoinSide.RIGHT),
              keepOrder);
      check(job, TestOperatorStreams.rows(join), build.other(), keepOrder);
    }
  }

  @Property(tries = 400)
  void hashJoinOfASortedProbeAgreesWithNestedLoops(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    List<SortDirection> direction = samples.directions(1);
    JoinSide build = samples.pick(List.of(JoinSide.values()));
    RandomJoinCase unsorted = RandomJoinCase.draw(samples, 1);
    RandomJoinCase job =
        new RandomJoinCase(
            unsorted.join(),
            unsorted.columns(),
            build.pair(
                build.of(unsorted.rows()), build.other().of(unsorted.sorted(direction).rows())));
    boolean keepOrder = !job.join().kind().tracksMatchesOf(build);
    try (TestTaskContext scratch = new TestTaskContext(samples.pick(List.of(2000L, 15_000L)))) {
      Join plan = job.join();
      Join sortedKeyLast =
          new Join(plan.kind(), plan.keys().reversed(), plan.residual(), plan.output());
      BatchOperator join =
          HashJoinOperator.ofProbeInOrder(
              scratch.context(),
              new HashJoin(sortedKeyLast, build),
              List.of(job.source(samples, JoinSide.LEFT), job.source(samples, JoinSide.RIGHT)),
              List.of(new SortKey(plan.keysOn(build.other()).getFirst(), direction.getFirst())),
              keepOrder);
      check(job, TestOperatorStreams.rows(join), build.other(), keepOrder);
    }
  }

  @Property(tries = 600)
  void mergeJoinAgreesWithNestedLoops(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    RandomJoinCase unsorted = RandomJoinCase.draw(samples, 1);
    List<SortDirection> directions =
        samples.directions(1 + samples.below(unsorted.join().keys().size()));
    RandomJoinCase job = unsorted.sorted(directions);
    JoinKind kind = job.join().kind();
    try (TestTaskContext scratch = new TestTaskContext(samples.pick(MEMORIES))) {
      BatchOperator join =
          new MergeJoinOperator(
              scratch.context(),
              new MergeJoin(job.join(), directions),
              job.source(samples, JoinSide.LEFT),
              job.source(samples, JoinSide.RIGHT));
      check(
          job,
          TestOperatorStreams.rows(join),
          kind == JoinKind.RIGHT ? JoinSide.RIGHT : JoinSide.LEFT,
          kind != JoinKind.FULL);
    }
  }

  @Property(tries = 400)
  void aFullMergeJoinKeepsTheOrderOfEitherSide(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    RandomJoinCase drawn = RandomJoinCase.draw(samples, 1);
    List<Join.Key> keys =
        drawn.join().keys().stream()
            .map(
                key ->
                    new Join.Key(
                        key.left(),
                        key.right(),
                        key.nullSafe(),
                        Optional.of(
                            new Column(1000 + key.left().id(), "either", key.left().type()))))
            .toList();
    List<Column> all = drawn.columns().stream().flatMap(List::stream).toList();
    List<SortDirection> directions = samples.directions(keys.size());
    RandomJoinCase job =
        new RandomJoinCase(
                new Join(JoinKind.FULL, keys, drawn.join().residual(), all),
                drawn.columns(),
                drawn.rows())
            .sorted(directions);
    Comparator<List<Value>> order = (_, _) -> 0;
    for (int i = 0; i < keys.size(); i++) {
      int left = all.indexOf(keys.get(i).left());
      int right = all.indexOf(keys.get(i).right());
      order =
          order.thenComparing(
              row -> row.get(row.get(left) instanceof Value.Null ? right : left),
              directions.get(i)::compare);
    }
    try (TestTaskContext scratch = new TestTaskContext(samples.pick(MEMORIES))) {
      List<List<Value>> rows =
          TestOperatorStreams.rows(
              new MergeJoinOperator(
                  scratch.context(),
                  new MergeJoin(job.join(), directions),
                  job.source(samples, JoinSide.LEFT),
                  job.source(samples, JoinSide.RIGHT),
                  true));
      check(job, rows, JoinSide.LEFT, false);
      assertThat(rows).isSortedAccordingTo(order);
    }
  }

  @Property(tries = 40)
  void threadsShareOneBuildSideWhetherOrNotItFits(@ForAll long seed) {
    RandomVectors samples = new RandomVectors(seed);
    RandomJoinCase job = RandomJoinCase.draw(samples, 0);
    HashJoin plan = new HashJoin(job.join(), JoinSide.RIGHT);
    try (TaskContext shared =
            new TaskContext(new MemoryPool(samples.pick(MEMORIES)), Path.of("target", "spill"));
        ExecutorService threads = Executors.newFixedThreadPool(3)) {
      SharedJoinBuildSide build =
          SharedJoinBuildSide.load(shared, plan, job.source(samples, JoinSide.RIGHT));
      Function<BatchOperator, List<List<Value>>> task =
          probe -> {
            try (TestTaskContext scratch = new TestTaskContext(30_000)) {
              return TestOperatorStreams.rows(
                  new HashJoinOperator(scratch.context(), plan, build, probe, false));
            }
          };
      List<CompletableFuture<List<List<Value>>>> results =
          Stream.generate(() -> job.source(samples, JoinSide.LEFT))
              .limit(3)
              .map(probe -> CompletableFuture.supplyAsync(() -> task.apply(probe), threads))
              .toList();
      results.forEach(result -> check(job, result.join(), JoinSide.LEFT, false));
    }
  }

  private static void check(
      RandomJoinCase job, List<List<Value>> rows, JoinSide probe, boolean ordered) {
    List<List<Value>> expected = job.expected(probe);
    assertThat(TestOperatorStreams.multiset(rows).equals(TestOperatorStreams.multiset(expected)))
        .as("%s returned %d rows, and should have %d", job.join(), rows.size(), expected.size())
        .isTrue();
    if (ordered) {
      assertThat(job.numbers(probe, rows)).isEqualTo(job.numbers(probe, expected));
    }
  }
}
