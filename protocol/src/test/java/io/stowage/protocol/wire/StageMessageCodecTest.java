package io.stowage.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.OpenShuffleRequest;
import io.stowage.protocol.link.ShuffleBlockRange;
import io.stowage.protocol.link.WorkerDirectory;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StageMessageCodecTest {
  private final RandomRecordGenerator generator = new RandomRecordGenerator(1);

  private static Stage roundTrip(Stage stage) throws InvalidProtocolBufferException {
    return StageMessageCodec.decode(
        StageProto.Stage.parseFrom(
            StageMessageCodec.encode(stage, WorkerDirectory.EMPTY).toByteString()));
  }

  private static Stream<Class<?>> recordsOf(Class<?> type) {
    return type.isSealed()
        ? RandomRecordGenerator.sentCasesOf(type).stream().flatMap(StageMessageCodecTest::recordsOf)
        : Stream.of(type);
  }

  @Test
  void stagesSurviveTheRoundTrip() throws InvalidProtocolBufferException {
    for (int i = 0; i < 300; i++) {
      Stage stage = generator.of(Stage.class);
      assertThat(roundTrip(stage)).isEqualTo(stage);
    }
    assertThat(generator.made())
        .containsAll(recordsOf(PhysicalOperator.class).toList())
        .contains(WindowCall.class.getPermittedSubclasses())
        .contains(ExchangeKind.class.getPermittedSubclasses());
  }

  @Test
  void tasksSurviveButForTheHoldersOfTheirFiles() {
    // Every other one has the inputs of the one before.
    List<Task> tasks =
        Stream.generate(() -> generator.of(Task.class))
            .limit(200)
            .flatMap(task -> Stream.of(task, task))
            .toList();

    assertThat(StageMessageCodec.decode(StageMessageCodec.encode(tasks, WorkerDirectory.EMPTY)))
        .isEqualTo(tasks.stream().map(StageMessageCodecTest::withoutHolders).toList());
  }

  private static Task withoutHolders(Task task) {
    Map<Integer, TaskInput> sources = new HashMap<>(task.sources());
    sources.replaceAll(
        (_, source) ->
            source
                    instanceof
                    TaskInput.Files(
                        List<DataFile> files,
                        TaskInput.Portion portion,
                        var ids,
                        var keysOf)
                ? new TaskInput.Files(
                    files.stream()
                        .map(it -> it.lacksThirdCopy() ? it : it.withoutHolders())
                        .toList(),
                    portion,
                    ids,
                    keysOf)
                : source);
    return new Task(
        task.id(),
        task.worker(),
        task.partition(),
        sources,
        task.destinations(),
        task.externalOutput(),
        task.isRepeat());
  }

  @Test
  void outcomesAndShuffleRequestsSurvive() {
    for (int i = 0; i < 200; i++) {
      TaskOutcome outcome = generator.of(TaskOutcome.class);
      assertThat(TaskOutcomeCodec.decode(TaskOutcomeCodec.encode(outcome))).isEqualTo(outcome);
      OpenShuffleRequest request = generator.of(OpenShuffleRequest.class);
      assertThat(ShuffleMessageCodec.decode(ShuffleMessageCodec.encode(request)))
          .isEqualTo(request);
      ShuffleBlockRange range = generator.of(ShuffleBlockRange.class);
      assertThat(ShuffleMessageCodec.decode(ShuffleMessageCodec.encode(range))).isEqualTo(range);
      CopyInputChunk chunk = generator.of(CopyInputChunk.class);
      assertThat(ResultRowMessageCodec.decode(ResultRowMessageCodec.encode(1, 2, List.of(), chunk)))
          .isEqualTo(chunk);
    }
  }

  @Test
  void deepTreesPassAndNameEachSchemeAndWorkerOnce() throws InvalidProtocolBufferException {
    Column flag = new Column(1, "flag", DataType.BOOLEAN);
    Scheme scheme = Scheme.hash(List.of(DataType.BOOLEAN), 600);
    DeliveredProperties routed =
        DeliveredProperties.unordered(new Distribution.Partitioned(scheme, List.of(flag), true));
    PhysicalPlan plan =
        new PhysicalPlan(
            MaterializedScan.whole(0, List.of(flag)), List.of(), routed, DataSize.ZERO);
    Expr condition = flag;
    for (int depth = 0; depth < 120; depth++) {
      condition = FunctionCall.predicate(ScalarFunction.NOT, condition);
      plan = new PhysicalPlan(new Filter(condition), List.of(plan), routed, DataSize.ZERO);
    }
    TaskOutput piece = new TaskOutput(1, new WorkerId("w"), RoutingInterval.ALL, DataSize.ZERO);
    Stage stage =
        new Stage(
            1,
            1,
            plan,
            Optional.of(scheme),
            Map.of(),
            Map.of(0, List.of(piece, piece)),
            Optional.empty());

    assertThat(roundTrip(stage)).isEqualTo(stage);
    StageProto.Stage message =
        StageMessageCodec.encode(stage, _ -> Optional.of(NodeAddress.loopback(9)));
    assertThat(message.getGlossary().getSchemesCount()).isOne();
    assertThat(message.getPeersList())
        .extracting(StageProto.WorkerAddress::getAddress)
        .containsExactly("127.0.0.1:9");
  }
}
