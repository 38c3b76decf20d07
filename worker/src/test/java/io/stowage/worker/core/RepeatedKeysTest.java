package io.stowage.worker.core;

import static io.stowage.worker.core.TestStageRunner.N;
import static io.stowage.worker.core.TestStageRunner.TEXT;
import static io.stowage.worker.core.TestStageRunner.node;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.protocol.dispatch.NativeEngine;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.FingerprintQuery;
import io.stowage.protocol.link.ShuffleBlockRange;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.worker.core.TestStageRunner.Ran;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code GROUP BY text HAVING count(*) > n}, whose exchange may send fingerprints first. */
class RepeatedKeysTest {
  private static final List<WorkerId> ALL =
      List.of(new WorkerId("a"), new WorkerId("b"), new WorkerId("c"));
  private static final int ROWS = 90_000;
  private static final Column COUNT = new Column(3, "count", DataType.BIGINT);

  private final Map<WorkerId, Worker> workers = new HashMap<>();
  private final NativeEngine engine = new NativeEngine(this::worker);
  private final TestStageRunner stages = new TestStageRunner(engine, 7, ALL);
  private volatile BiFunction<ShuffleBlockRange, List<ByteBuffer>, List<ByteBuffer>> onAnswer =
      (_, blocks) -> blocks;
  @TempDir Path folder;

  @BeforeEach
  void start() {
    for (WorkerId id : ALL) {
      var spec = new WorkerResourceSpec(id, folder.resolve(id.name()), 1, 64 << 20);
      workers.put(
          id, new Worker(spec, this::tapped, InstantSource.system(), OperatorObserverFactory.NONE));
    }
  }

  @AfterEach
  void stop() {
    engine.close();
    workers.values().forEach(Worker::close);
  }

  @Test
  void rareDuplicatesAreFoundWithAFractionOfTheBytes() {
    List<TaskOutput> input = rowsRepeating(500);
    Ran every = groupsLargerThan(0, input);
    Ran repeated = groupsLargerThan(1, input);

    assertThat(rows(every)).hasSize(ROWS);
    assertThat(rows(repeated))
        .hasSize(500)
        .hasSameElementsAs(rows(every).stream().filter(row -> row.getLast().equals("2")).toList());
    assertThat(crossed(repeated)).isLessThan(crossed(every) / 6);
    assertThat(repeated.counters().shuffledBytes()).isEqualTo(every.counters().shuffledBytes());
  }

  @Test
  void commonDuplicatesCostOnlyASample() {
    List<TaskOutput> input = rowsRepeating(ROWS / 2);
    Ran repeated = groupsLargerThan(1, input);

    assertThat(rows(repeated)).hasSize(ROWS / 2);
    assertThat(crossed(repeated)).isLessThan(crossed(groupsLargerThan(0, input)) * 101 / 100);
  }

  @ParameterizedTest
  @ValueSource(classes = {FingerprintQuery.ListBelow.class, FingerprintQuery.RowsWith.class})
  void aSenderThatLeavesSomethingOutIsNoticed(Class<?> question) {
    List<ByteBuffer> nothing =
        Collections.nCopies(
            question == FingerprintQuery.ListBelow.class ? 2 : 0, ByteBuffer.allocate(0));
    onAnswer =
        (range, blocks) ->
            range.query().filter(it -> question.isInstance(it.question())).isPresent()
                ? nothing
                : blocks;

    assertThat(groupsLargerThan(1, rowsRepeating(500)).outcomes())
        .allMatch(it -> it instanceof TaskOutcome.Failed(TaskFault.WorkerLost _));
  }

  private List<TaskOutput> rowsRepeating(int count) {
    return Stream.concat(
            stages.generate(ROWS, 3).pieces().stream(), stages.generate(count, 2).pieces().stream())
        .toList();
  }

  private Ran groupsLargerThan(int rows, List<TaskOutput> input) {
    Scheme cuts = Scheme.hash(List.of(DataType.TEXT), ALL.size());
    var count = new AggregateCall(COUNT, AggregateFunction.COUNT, Optional.of(N), Optional.empty());
    PhysicalPlan plan =
        node(
            new Filter(FunctionCall.predicate(ScalarFunction.GREATER, COUNT, Literal.bigint(rows))),
            node(
                new HashAggregate(Aggregate.of(List.of(TEXT), List.of(count))),
                TestStageRunner.exchange(new ExchangeKind.Repartition(cuts, List.of(TEXT)))));
    return stages.run(
        stages.stage(plan, Optional.of(cuts), Map.of(2, input)),
        ALL.size(),
        i -> stages.task(ALL.get(i), i, Map.of(2, TaskInput.Senders.OF_STAGE), List.of()));
  }

  private List<List<String>> rows(Ran stage) {
    assertThat(stage.reports()).hasSameSizeAs(ALL);
    return stage.pieces().stream().flatMap(piece -> stages.rows(piece).stream()).toList();
  }

  private static long crossed(Ran stage) {
    return stage.counters().wireBytes() - stage.counters().localWireBytes();
  }

  private Worker worker(WorkerId id) {
    return Objects.requireNonNull(workers.get(id));
  }

  private WorkerApi tapped(WorkerId peer) {
    return (WorkerApi)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {WorkerApi.class},
            (_, method, arguments) ->
                arguments[0] instanceof ShuffleBlockRange range
                    ? worker(peer).fetch(range).thenApply(blocks -> onAnswer.apply(range, blocks))
                    : method.invoke(worker(peer), arguments));
  }
}
