package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.TermDecoder.given;
import static io.stowage.protocol.wire.ValueWire.each;
import static io.stowage.protocol.wire.ValueWire.missing;

import io.stowage.model.limit.TempQuota;
import io.stowage.model.stage.Destination;
import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Source;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Directory;
import io.stowage.protocol.rpc.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Stages and tasks, to and from messages. Each worker that they name is listed once, with its
 * address, which is how workers learn of each other.
 */
public final class StageWire {
  private StageWire() {}

  public static StageProto.Stage encode(Stage stage, Directory directory) {
    TermEncoder terms = new TermEncoder();
    Numbering<WorkerId> workers = new Numbering<>();
    var message =
        StageProto.Stage.newBuilder()
            .setAttempt(stage.attempt())
            .setId(stage.id())
            .setPlan(new PlanEncoder(terms).plan(stage.plan()));
    stage.cuts().map(terms::scheme).ifPresent(message::setCuts);
    stage.tables().forEach((name, shape) -> message.putTables(name, encode(shape, terms)));
    stage.senders().forEach((node, pieces) -> message.putSenders(node, encode(pieces, workers)));
    stage
        .sampling()
        .ifPresent(
            sampling ->
                message
                    .getSamplingBuilder()
                    .addAllKeys(terms.columns(sampling.keys()))
                    .setRows(sampling.rows()));
    if (!stage.tempQuota().equals(TempQuota.UNLIMITED)) {
      message
          .getTempQuotaBuilder()
          .setUser(stage.tempQuota().user())
          .setBytes(stage.tempQuota().bytes());
    }
    return message
        .setGlossary(terms.glossary())
        .addAllPeers(each(workers.values(), worker -> encode(worker, directory)))
        .build();
  }

  public static Stage decode(StageProto.Stage message) {
    TermDecoder terms = new TermDecoder(message.getGlossary());
    List<WorkerId> workers = each(message.getPeersList(), StageWire::decode);
    return new Stage(
        message.getAttempt(),
        message.getId(),
        new PlanDecoder(terms).plan(message.getPlan()),
        given(message.hasCuts(), message.getCuts()).map(terms::scheme),
        eachValue(message.getTablesMap(), shape -> decode(shape, terms)),
        eachValue(message.getSendersMap(), pieces -> decode(pieces, workers)),
        given(message.hasSampling(), message.getSampling())
            .map(it -> new Stage.Sampling(terms.columns(it.getKeysList()), it.getRows())),
        given(message.hasTempQuota(), message.getTempQuota())
            .map(it -> new TempQuota(it.getUser(), it.getBytes()))
            .orElse(TempQuota.UNLIMITED));
  }

  /**
   * Encodes tasks. Their files are sent without holders, because a replicated table's file has one
   * for every worker.
   */
  public static StageProto.Tasks encode(List<Task> tasks, Directory directory) {
    Numbering<WorkerId> workers = new Numbering<>();
    var message = StageProto.Tasks.newBuilder();
    for (Task task : tasks) {
      message.addTasks(
          StageProto.Task.newBuilder()
              .setId(task.id())
              .setWorker(workers.of(task.worker()))
              .setPartition(task.partition())
              .putAllSources(eachValue(task.sources(), source -> encode(source, workers)))
              .addAllDestinations(each(task.destinations(), to -> encode(to, workers))));
    }
    return message.addAllPeers(each(workers.values(), worker -> encode(worker, directory))).build();
  }

  public static List<Task> decode(StageProto.Tasks message) {
    List<WorkerId> workers = each(message.getPeersList(), StageWire::decode);
    return each(
        message.getTasksList(),
        task ->
            new Task(
                task.getId(),
                workers.get(task.getWorker()),
                task.getPartition(),
                eachValue(task.getSourcesMap(), source -> decode(source, workers)),
                each(task.getDestinationsList(), to -> decode(to, workers))));
  }

  public static StageProto.Peer encode(WorkerId worker, Directory directory) {
    return StageProto.Peer.newBuilder()
        .setName(worker.name())
        .setAddress(directory.addressOf(worker).map(Address::toString).orElse(""))
        .build();
  }

  public static WorkerId decode(StageProto.Peer message) {
    return new WorkerId(message.getName());
  }

  private static StageProto.Stage.Shape encode(Stage.Shape shape, TermEncoder terms) {
    return StageProto.Stage.Shape.newBuilder()
        .addAllFields(each(shape.fields(), TableWire::encode))
        .setLayout(terms.layout(shape.layout()))
        .build();
  }

  private static Stage.Shape decode(StageProto.Stage.Shape message, TermDecoder terms) {
    return new Stage.Shape(
        each(message.getFieldsList(), TableWire::decode), terms.layout(message.getLayout()));
  }

  private static StageProto.Pieces encode(List<Piece> pieces, Numbering<WorkerId> workers) {
    var message = StageProto.Pieces.newBuilder();
    for (Piece piece : pieces) {
      message.addPieces(
          StageProto.Piece.newBuilder()
              .setTask(piece.task())
              .setWorker(workers.of(piece.worker()))
              .setInterval(LayoutWire.encode(piece.interval()))
              .setMeasure(ValueWire.encode(piece.measure())));
    }
    return message.build();
  }

  private static List<Piece> decode(StageProto.Pieces message, List<WorkerId> workers) {
    return each(
        message.getPiecesList(),
        piece ->
            new Piece(
                piece.getTask(),
                workers.get(piece.getWorker()),
                LayoutWire.decode(piece.getInterval()),
                ValueWire.decode(piece.getMeasure())));
  }

  private static StageProto.Source encode(Source source, Numbering<WorkerId> workers) {
    var message = StageProto.Source.newBuilder();
    switch (source) {
      case Source.Files(List<DataFile> files, Source.Stretch stretch) -> {
        var read =
            message
                .getFilesBuilder()
                .addAllFiles(each(files, file -> TableWire.encode(file.heldBy(List.of()))));
        if (!stretch.equals(Source.Stretch.WHOLE)) {
          read.setStretch(encode(stretch));
        }
      }
      case Source.Pieces(List<Piece> pieces) -> message.setPieces(encode(pieces, workers));
      case Source.Stretch stretch -> message.setStretch(encode(stretch));
      case Source.Senders(Optional<List<Piece>> own, boolean inTransit) -> {
        var senders = message.getSendersBuilder().setInTransit(inTransit);
        own.ifPresent(pieces -> senders.setOwn(encode(pieces, workers)));
      }
    }
    return message.build();
  }

  private static StageProto.Source.Stretch encode(Source.Stretch stretch) {
    return StageProto.Source.Stretch.newBuilder()
        .setIndex(stretch.index())
        .setCount(stretch.count())
        .build();
  }

  private static Source.Stretch decode(StageProto.Source.Stretch message) {
    return new Source.Stretch(message.getIndex(), message.getCount());
  }

  private static Source decode(StageProto.Source message, List<WorkerId> workers) {
    return switch (message.getKindCase()) {
      case FILES ->
          new Source.Files(
              each(message.getFiles().getFilesList(), TableWire::decode),
              message.getFiles().hasStretch()
                  ? decode(message.getFiles().getStretch())
                  : Source.Stretch.WHOLE);
      case PIECES -> new Source.Pieces(decode(message.getPieces(), workers));
      case STRETCH -> decode(message.getStretch());
      case SENDERS ->
          new Source.Senders(
              given(message.getSenders().hasOwn(), message.getSenders().getOwn())
                  .map(own -> decode(own, workers)),
              message.getSenders().getInTransit());

      case KIND_NOT_SET -> throw missing("source");
    };
  }

  private static StageProto.Destination encode(Destination to, Numbering<WorkerId> workers) {
    return StageProto.Destination.newBuilder()
        .setInterval(LayoutWire.encode(to.interval()))
        .setPartition(to.partition())
        .setFurtherPartitions(to.partitions() - 1)
        .addAllCopies(workers.of(to.copies()))
        .addAllSpares(workers.of(to.spares()))
        .setThirdMayWait(to.policy().thirdMayWait())
        .addAllWritersRack(workers.of(to.policy().writersRack()))
        .build();
  }

  private static Destination decode(StageProto.Destination message, List<WorkerId> workers) {
    return new Destination(
        LayoutWire.decode(message.getInterval()),
        message.getPartition(),
        1 + message.getFurtherPartitions(),
        each(message.getCopiesList(), workers::get),
        each(message.getSparesList(), workers::get),
        new Destination.CopyPolicy(
            message.getThirdMayWait(), each(message.getWritersRackList(), workers::get)));
  }

  private static <K, A, B> Map<K, B> eachValue(Map<K, A> map, Function<A, B> mapping) {
    Map<K, B> mapped = new HashMap<>();
    map.forEach((key, value) -> mapped.put(key, mapping.apply(value)));
    return mapped;
  }
}
