package io.stowage.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.WindowCall;
import io.stowage.model.layout.Interval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Movement;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.Delivered;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Source;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Measure;
import io.stowage.protocol.engine.InputChunk;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.BlockRange;
import io.stowage.protocol.link.Directory;
import io.stowage.protocol.link.Opening;
import io.stowage.protocol.rpc.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StageWireTest {
  private final Arbitrary arbitrary = new Arbitrary(1);

  private static Stage roundTrip(Stage stage) throws InvalidProtocolBufferException {
    return StageWire.decode(
        StageProto.Stage.parseFrom(StageWire.encode(stage, Directory.EMPTY).toByteString()));
  }

  private static Stream<Class<?>> recordsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(StageWireTest::recordsOf)
        : Stream.of(type);
  }

  @Test
  void stagesSurviveTheRoundTrip() throws InvalidProtocolBufferException {
    for (int i = 0; i < 300; i++) {
      Stage stage = arbitrary.of(Stage.class);
      assertThat(roundTrip(stage)).isEqualTo(stage);
    }
    assertThat(arbitrary.made())
        .containsAll(recordsOf(PhysicalOperator.class).toList())
        .contains(WindowCall.class.getPermittedSubclasses())
        .contains(Movement.class.getPermittedSubclasses());
  }

  @Test
  void tasksSurviveButForTheHoldersOfTheirFiles() {
    List<Task> tasks = Stream.generate(() -> arbitrary.of(Task.class)).limit(200).toList();
    assertThat(StageWire.decode(StageWire.encode(tasks, Directory.EMPTY)))
        .isEqualTo(tasks.stream().map(StageWireTest::withoutHolders).toList());
  }

  private static Task withoutHolders(Task task) {
    Map<Integer, Source> sources = new HashMap<>(task.sources());
    sources.replaceAll(
        (_, source) ->
            source instanceof Source.Files(List<DataFile> files, Source.Stretch stretch)
                ? new Source.Files(
                    files.stream().map(file -> file.heldBy(List.of())).toList(), stretch)
                : source);
    return new Task(task.id(), task.worker(), task.partition(), sources, task.destinations());
  }

  @Test
  void outcomesAndShuffleRequestsSurvive() {
    for (int i = 0; i < 200; i++) {
      TaskOutcome outcome = arbitrary.of(TaskOutcome.class);
      assertThat(OutcomeWire.decode(OutcomeWire.encode(outcome))).isEqualTo(outcome);
      Opening opening = arbitrary.of(Opening.class);
      assertThat(ExchangeWire.decode(ExchangeWire.encode(opening))).isEqualTo(opening);
      BlockRange range = arbitrary.of(BlockRange.class);
      assertThat(ExchangeWire.decode(ExchangeWire.encode(range))).isEqualTo(range);
      InputChunk chunk = arbitrary.of(InputChunk.class);
      assertThat(TextWire.decode(TextWire.encode(1, 2, List.of(), chunk))).isEqualTo(chunk);
    }
  }

  @Test
  void deepTreesPassAndNameEachSchemeAndWorkerOnce() throws InvalidProtocolBufferException {
    Column flag = new Column(1, "flag", DataType.BOOLEAN);
    Scheme scheme = Scheme.hash(List.of(DataType.BOOLEAN), 600);
    Delivered routed =
        Delivered.unordered(new Distribution.Partitioned(scheme, List.of(flag), true));
    PhysicalPlan plan =
        new PhysicalPlan(HeldScan.whole(0, List.of(flag)), List.of(), routed, Measure.ZERO);
    Expr condition = flag;
    for (int depth = 0; depth < 120; depth++) {
      condition = Call.predicate(ScalarFunction.NOT, condition);
      plan = new PhysicalPlan(new Filter(condition), List.of(plan), routed, Measure.ZERO);
    }
    Piece piece = new Piece(1, new WorkerId("w"), Interval.ALL, Measure.ZERO);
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
    StageProto.Stage message = StageWire.encode(stage, _ -> Optional.of(Address.loopback(9)));
    assertThat(message.getGlossary().getSchemesCount()).isOne();
    assertThat(message.getPeersList())
        .extracting(StageProto.Peer::getAddress)
        .containsExactly("127.0.0.1:9");
  }
}
