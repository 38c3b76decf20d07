package io.stowage.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.Samples;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.sample.Scratch;
import io.stowage.execution.sample.Streams;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.Side;
import io.stowage.model.type.Direction;
import io.stowage.model.type.Value;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class JoinOperatorsTest {
  private static final List<Long> MEMORIES =
      List.of(2000L, 30_000L, Streams.PLENTY, Streams.PLENTY);

  @Property(tries = 500)
  void hashJoinAgreesWithNestedLoops(@ForAll long seed) {
    Samples samples = new Samples(seed);
    RandomJoin job = RandomJoin.draw(samples, 0);
    Side build = samples.pick(List.of(Side.values()));
    boolean keepOrder = samples.below(2) == 0 && !job.join().kind().tracksMatchesOf(build);
    try (Scratch scratch = new Scratch(samples.pick(MEMORIES))) {
      Operator join =
          new HashJoinOperator(
              scratch.context(),
              new HashJoin(job.join(), build),
              job.source(samples, Side.LEFT),
              job.source(samples, Side.RIGHT),
              keepOrder);
      check(job, Streams.rows(join), build.other(), keepOrder);
    }
  }

  @Property(tries = 600)
  void mergeJoinAgreesWithNestedLoops(@ForAll long seed) {
    Samples samples = new Samples(seed);
    RandomJoin unsorted = RandomJoin.draw(samples, 1);
    List<Direction> directions =
        samples.directions(1 + samples.below(unsorted.join().keys().size()));
    RandomJoin job = unsorted.sorted(directions);
    JoinKind kind = job.join().kind();
    try (Scratch scratch = new Scratch(samples.pick(MEMORIES))) {
      Operator join =
          new MergeJoinOperator(
              scratch.context(),
              new MergeJoin(job.join(), directions),
              job.source(samples, Side.LEFT),
              job.source(samples, Side.RIGHT));
      check(
          job,
          Streams.rows(join),
          kind == JoinKind.RIGHT ? Side.RIGHT : Side.LEFT,
          kind != JoinKind.FULL);
    }
  }

  @Property(tries = 40)
  void threadsShareOneBuildSideWhetherOrNotItFits(@ForAll long seed) {
    Samples samples = new Samples(seed);
    RandomJoin job = RandomJoin.draw(samples, 0);
    HashJoin plan = new HashJoin(job.join(), Side.RIGHT);
    try (TaskContext shared =
            new TaskContext(new MemoryPool(samples.pick(MEMORIES)), Path.of("target", "spill"));
        ExecutorService threads = Executors.newFixedThreadPool(3)) {
      BuildSide build = BuildSide.load(shared, plan, job.source(samples, Side.RIGHT));
      Function<Operator, List<List<Value>>> task =
          probe -> {
            try (Scratch scratch = new Scratch(30_000)) {
              return Streams.rows(
                  new HashJoinOperator(scratch.context(), plan, build, probe, false));
            }
          };
      List<CompletableFuture<List<List<Value>>>> results =
          Stream.generate(() -> job.source(samples, Side.LEFT))
              .limit(3)
              .map(probe -> CompletableFuture.supplyAsync(() -> task.apply(probe), threads))
              .toList();
      results.forEach(result -> check(job, result.join(), Side.LEFT, false));
    }
  }

  private static void check(RandomJoin job, List<List<Value>> rows, Side probe, boolean ordered) {
    List<List<Value>> expected = job.expected(probe);
    assertThat(Streams.multiset(rows).equals(Streams.multiset(expected)))
        .as("%s returned %d rows, and should have %d", job.join(), rows.size(), expected.size())
        .isTrue();
    if (ordered) {
      assertThat(job.numbers(probe, rows)).isEqualTo(job.numbers(probe, expected));
    }
  }
}
