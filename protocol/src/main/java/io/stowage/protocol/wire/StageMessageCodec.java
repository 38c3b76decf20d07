package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ExpressionDecoder.given;
import static io.stowage.protocol.wire.ValueMessageCodec.each;
import static io.stowage.protocol.wire.ValueMessageCodec.missing;

import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.limit.TempQuota;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.scheduling.JobPriority;
import io.stowage.model.scheduling.JobUrgency;
import io.stowage.model.scheduling.SchedulingClass;
import io.stowage.model.stage.PlannedExchange;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerDirectory;
import io.stowage.protocol.rpc.NodeAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Stages and tasks, to and from messages. Each worker that they name is listed once, with its
 * address, which is how workers learn of each other.
 */
public final class StageMessageCodec {
  private StageMessageCodec() {}

  public static StageProto.Stage encode(Stage stage, WorkerDirectory directory) {
    ExpressionEncoder terms = new ExpressionEncoder();
    MessageInternTable<WorkerId> workers = new MessageInternTable<>();
    var message =
        StageProto.Stage.newBuilder()
            .setAttempt(stage.attempt())
            .setId(stage.id())
            .setPlan(new PlanEncoder(terms).plan(stage.plan()));
    stage.cuts().map(terms::scheme).ifPresent(message::setCuts);
    stage.tables().forEach((name, shape) -> message.putTables(name, encode(shape, terms)));
    stage.senders().forEach((node, outputs) -> message.putSenders(node, encode(outputs, workers)));
    stage
        .sampling()
        .ifPresent(
            sampling ->
                message
                    .getSamplingBuilder()
                    .addAllKeys(terms.columns(sampling.keys()))
                    .setRows(sampling.rows()));
    stage
        .sampling()
        .flatMap(Stage.Sampling::exchange)
        .ifPresent(
            it ->
                message
                    .getSamplingBuilder()
                    .setExchange(terms.routed(it.movement().scheme(), it.movement().keys()))
                    .setGrouped(it.grouped()));
    if (!stage.tempQuota().equals(TempQuota.UNLIMITED)) {
      message
          .getTempQuotaBuilder()
          .setUser(stage.tempQuota().user())
          .setBytes(stage.tempQuota().bytes());
    }
    return message
        .setScheduling(encode(stage.scheduling()))
        .setGlossary(terms.glossary())
        .addAllPeers(each(workers.values(), worker -> encode(worker, directory)))
        .build();
  }

  private static Stage.Sampling decode(StageProto.Stage.Sampling message, ExpressionDecoder terms) {
    return new Stage.Sampling(
        terms.columns(message.getKeysList()),
        message.getRows(),
        given(message.hasExchange(), message.getExchange())
            .map(it -> new ExchangeKind.Repartition(terms.scheme(it.getScheme()), terms.keys(it)))
            .map(it -> new PlannedExchange(it, message.getGrouped())));
  }

  public static Stage decode(StageProto.Stage message) {
    ExpressionDecoder terms = new ExpressionDecoder(message.getGlossary());
    List<WorkerId> workers = each(message.getPeersList(), StageMessageCodec::decode);
    return new Stage(
        message.getAttempt(),
        message.getId(),
        new PlanDecoder(terms).plan(message.getPlan()),
        given(message.hasCuts(), message.getCuts()).map(terms::scheme),
        eachValue(message.getTablesMap(), shape -> decode(shape, terms)),
        eachValue(message.getSendersMap(), outputs -> decode(outputs, workers)),
        given(message.hasSampling(), message.getSampling()).map(it -> decode(it, terms)),
        given(message.hasTempQuota(), message.getTempQuota())
            .map(it -> new TempQuota(it.getUser(), it.getBytes()))
            .orElse(TempQuota.UNLIMITED),
        decode(message.getScheduling()));
  }

  private static StageProto.SchedulingClass encode(SchedulingClass turn) {
    var message =
        StageProto.SchedulingClass.newBuilder()
            .setPool(turn.pool())
            .setShare(turn.share())
            .setPriority(turn.urgency().priority().name())
            .setSubmittedMillis(turn.submitted().toEpochMilli());
    turn.urgency().deadline().ifPresent(at -> message.setDeadlineMillis(at.toEpochMilli()));
    return message.build();
  }

  private static SchedulingClass decode(StageProto.SchedulingClass message) {
    return new SchedulingClass(
        message.getPool(),
        message.getShare(),
        new JobUrgency(
            JobPriority.valueOf(message.getPriority()),
            given(message.hasDeadlineMillis(), message.getDeadlineMillis())
                .map(Instant::ofEpochMilli)),
        Instant.ofEpochMilli(message.getSubmittedMillis()));
  }

  /**
   * Encodes tasks. Their files are sent without holders, because a replicated table's file has one
   * for every worker. Those that lack a third copy keep them, which tells a worker that it may yet
   * get one.
   */
  public static StageProto.Tasks encode(List<Task> tasks, WorkerDirectory directory) {
    MessageInternTable<WorkerId> workers = new MessageInternTable<>();
    var message = StageProto.Tasks.newBuilder();
    Map<Integer, TaskInput> previous = Map.of();
    for (Task task : tasks) {
      var sent =
          message
              .addTasksBuilder()
              .setId(task.id())
              .setWorker(workers.of(task.worker()))
              .setPartition(task.partition())
              .setRepeat(task.isRepeat())
              .addAllDestinations(each(task.destinations(), to -> encode(to, workers)));
      for (var source : new TreeMap<>(task.sources()).entrySet()) {
        if (source.getValue().equals(previous.get(source.getKey()))) {
          sent.addSameSources(source.getKey());
        } else {
          sent.putSources(source.getKey(), encode(source.getValue(), workers));
        }
      }
      previous = task.sources();
      task.externalOutput().map(ExternalMessageCodec::encode).ifPresent(sent::setExternalOutput);
    }
    return message.addAllPeers(each(workers.values(), worker -> encode(worker, directory))).build();
  }

  public static List<Task> decode(StageProto.Tasks message) {
    List<WorkerId> workers = each(message.getPeersList(), StageMessageCodec::decode);
    List<Task> tasks = new ArrayList<>();
    for (StageProto.Task task : message.getTasksList()) {
      Map<Integer, TaskInput> sources =
          new HashMap<>(eachValue(task.getSourcesMap(), source -> decode(source, workers)));
      for (int node : task.getSameSourcesList()) {
        sources.put(node, Objects.requireNonNull(tasks.getLast().sources().get(node)));
      }
      tasks.add(
          new Task(
              task.getId(),
              workers.get(task.getWorker()),
              task.getPartition(),
              sources,
              each(task.getDestinationsList(), to -> decode(to, workers)),
              given(task.hasExternalOutput(), task.getExternalOutput())
                  .map(ExternalMessageCodec::decode),
              task.getRepeat()));
    }
    return List.copyOf(tasks);
  }

  public static StageProto.WorkerAddress encode(WorkerId worker, WorkerDirectory directory) {
    return StageProto.WorkerAddress.newBuilder()
        .setName(worker.name())
        .setAddress(directory.addressOf(worker).map(NodeAddress::toString).orElse(""))
        .build();
  }

  public static WorkerId decode(StageProto.WorkerAddress message) {
    return new WorkerId(message.getName());
  }

  private static StageProto.Stage.FieldsAndLayout encode(
      Stage.FieldsAndLayout shape, ExpressionEncoder terms) {
    return StageProto.Stage.FieldsAndLayout.newBuilder()
        .addAllFields(each(shape.fields(), TableMessageCodec::encode))
        .setLayout(terms.layout(shape.layout()))
        .build();
  }

  private static Stage.FieldsAndLayout decode(
      StageProto.Stage.FieldsAndLayout message, ExpressionDecoder terms) {
    return new Stage.FieldsAndLayout(
        each(message.getFieldsList(), TableMessageCodec::decode),
        terms.layout(message.getLayout()));
  }

  private static StageProto.TaskOutputs encode(
      List<TaskOutput> outputs, MessageInternTable<WorkerId> workers) {
    var message = StageProto.TaskOutputs.newBuilder();
    for (TaskOutput output : outputs) {
      message.addOutputs(
          StageProto.TaskOutput.newBuilder()
              .setTask(output.task())
              .setWorker(workers.of(output.worker()))
              .setInterval(LayoutMessageCodec.encode(output.interval()))
              .setMeasure(ValueMessageCodec.encode(output.measure())));
    }
    return message.build();
  }

  private static List<TaskOutput> decode(StageProto.TaskOutputs message, List<WorkerId> workers) {
    return each(
        message.getOutputsList(),
        output ->
            new TaskOutput(
                output.getTask(),
                workers.get(output.getWorker()),
                LayoutMessageCodec.decode(output.getInterval()),
                ValueMessageCodec.decode(output.getMeasure())));
  }

  private static StageProto.TaskInput encode(
      TaskInput source, MessageInternTable<WorkerId> workers) {
    var message = StageProto.TaskInput.newBuilder();
    switch (source) {
      case TaskInput.Files(
              List<DataFile> files,
              TaskInput.Portion portion,
              List<Long> firstRowIds,
              OptionalInt keysOf) -> {
        var read = message.getFilesBuilder().addAllFirstRowIds(firstRowIds);
        addFiles(files, read);
        keysOf.ifPresent(read::setKeysOf);
        if (!portion.equals(TaskInput.Portion.WHOLE)) {
          read.setPortion(encode(portion));
        }
      }
      case TaskInput.TaskOutputs(List<TaskOutput> outputs) ->
          message.setOutputs(encode(outputs, workers));
      case TaskInput.External external ->
          message.setExternal(ExternalMessageCodec.encode(external));
      case TaskInput.Portion portion -> message.setPortion(encode(portion));
      case TaskInput.Senders(Optional<List<TaskOutput>> own, boolean inTransit) -> {
        var senders = message.getSendersBuilder().setInTransit(inTransit);
        own.ifPresent(outputs -> senders.setOwn(encode(outputs, workers)));
      }
    }
    return message.build();
  }

  private static void addFiles(List<DataFile> files, StageProto.TaskInput.Files.Builder message) {
    MessageInternTable<RoutingInterval> intervals = new MessageInternTable<>();
    UnaryOperator<RoutingInterval> byNumber =
        interval -> {
          message.addIntervalNumbers(intervals.of(interval));
          return RoutingInterval.ALL;
        };
    for (DataFile file : files) {
      DataFile sent = file.withIntervals(byNumber);
      message.addFiles(
          TableMessageCodec.encode(sent.lacksThirdCopy() ? sent : sent.withoutHolders()));
    }
    message.addAllIntervals(each(intervals.values(), LayoutMessageCodec::encode));
  }

  private static List<DataFile> decodeFiles(StageProto.TaskInput.Files message) {
    List<DataFile> files = each(message.getFilesList(), TableMessageCodec::decode);
    List<RoutingInterval> intervals = each(message.getIntervalsList(), LayoutMessageCodec::decode);
    Iterator<Integer> numbers = message.getIntervalNumbersList().iterator();
    return each(files, file -> file.withIntervals(_ -> intervals.get(numbers.next())));
  }

  private static StageProto.TaskInput.Portion encode(TaskInput.Portion portion) {
    return StageProto.TaskInput.Portion.newBuilder()
        .setIndex(portion.index())
        .setCount(portion.count())
        .build();
  }

  private static TaskInput.Portion decode(StageProto.TaskInput.Portion message) {
    return new TaskInput.Portion(message.getIndex(), message.getCount());
  }

  private static TaskInput decode(StageProto.TaskInput message, List<WorkerId> workers) {
    return switch (message.getKindCase()) {
      case FILES ->
          new TaskInput.Files(
              decodeFiles(message.getFiles()),
              message.getFiles().hasPortion()
                  ? decode(message.getFiles().getPortion())
                  : TaskInput.Portion.WHOLE,
              message.getFiles().getFirstRowIdsList(),
              message.getFiles().hasKeysOf()
                  ? OptionalInt.of(message.getFiles().getKeysOf())
                  : OptionalInt.empty());
      case OUTPUTS -> new TaskInput.TaskOutputs(decode(message.getOutputs(), workers));
      case EXTERNAL -> ExternalMessageCodec.decode(message.getExternal());
      case PORTION -> decode(message.getPortion());
      case SENDERS ->
          new TaskInput.Senders(
              given(message.getSenders().hasOwn(), message.getSenders().getOwn())
                  .map(own -> decode(own, workers)),
              message.getSenders().getInTransit());

      case KIND_NOT_SET -> throw missing("source");
    };
  }

  private static StageProto.WriteDestination encode(
      WriteDestination to, MessageInternTable<WorkerId> workers) {
    return StageProto.WriteDestination.newBuilder()
        .setInterval(LayoutMessageCodec.encode(to.interval()))
        .setPartition(to.partition())
        .setFurtherPartitions(to.partitions() - 1)
        .addAllCopies(workers.of(to.copies()))
        .addAllSpares(workers.of(to.spares()))
        .setThirdMayWait(to.policy().thirdMayWait())
        .addAllWritersRack(workers.of(to.policy().writersRack()))
        .addAllOtherRacks(each(to.policy().otherRacks(), it -> encodeGroup(it, workers)))
        .addAllSharedMachines(each(to.policy().sharedMachines(), it -> encodeGroup(it, workers)))
        .build();
  }

  private static StageProto.WriteDestination.Group encodeGroup(
      List<WorkerId> group, MessageInternTable<WorkerId> workers) {
    return StageProto.WriteDestination.Group.newBuilder().addAllWorkers(workers.of(group)).build();
  }

  private static WriteDestination decode(
      StageProto.WriteDestination message, List<WorkerId> workers) {
    return new WriteDestination(
        LayoutMessageCodec.decode(message.getInterval()),
        message.getPartition(),
        1 + message.getFurtherPartitions(),
        each(message.getCopiesList(), workers::get),
        each(message.getSparesList(), workers::get),
        new WriteDestination.CopyPolicy(
            message.getThirdMayWait(),
            each(message.getWritersRackList(), workers::get),
            each(message.getOtherRacksList(), it -> each(it.getWorkersList(), workers::get)),
            each(message.getSharedMachinesList(), it -> each(it.getWorkersList(), workers::get))));
  }

  private static <K, A, B> Map<K, B> eachValue(Map<K, A> map, Function<A, B> mapping) {
    Map<K, B> mapped = new HashMap<>();
    map.forEach((key, value) -> mapped.put(key, mapping.apply(value)));
    return mapped;
  }
}
