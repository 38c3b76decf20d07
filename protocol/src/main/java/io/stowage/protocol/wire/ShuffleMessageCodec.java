package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ExpressionDecoder.given;
import static io.stowage.protocol.wire.ValueMessageCodec.each;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.protocol.link.FingerprintQuery;
import io.stowage.protocol.link.LinkState;
import io.stowage.protocol.link.OpenShuffleRequest;
import io.stowage.protocol.link.ShuffleBlockRange;
import io.stowage.protocol.link.ShufflePartitionData;
import io.stowage.protocol.link.ShufflePartitionId;
import io.stowage.protocol.link.ShuffleReadSpec;
import io.stowage.protocol.version.VersionedMessageCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalInt;

/** Converts the requests and responses of a shuffle to protobuf messages and back. */
public final class ShuffleMessageCodec {
  // All calls of one exchange have the same description of it, which is most of each request.
  private static final RecentConversions<ShuffleReadSpec, ByteString> ENCODED_SPECS =
      RecentConversions.byIdentity(spec -> encode(spec).toByteString());
  private static final RecentConversions<ByteString, ShuffleReadSpec> DECODED_SPECS =
      RecentConversions.byEquality(
          bytes ->
              decode(
                  VersionedMessageCodec.parseExactly(
                      bytes, WorkerProto.ShuffleReadSpec.getDefaultInstance())));

  private ShuffleMessageCodec() {}

  public static WorkerProto.OpenShuffleRequest encode(OpenShuffleRequest request) {
    return WorkerProto.OpenShuffleRequest.newBuilder()
        .setAttempt(request.attempt())
        .setReadSpec(ENCODED_SPECS.of(request.readSpec()))
        .addAllPartitions(each(request.partitions(), ShuffleMessageCodec::encode))
        .setByteLimit(request.byteLimit())
        .setLink(WorkerProto.LinkState.valueOf(request.link().name()))
        .build();
  }

  public static OpenShuffleRequest decode(WorkerProto.OpenShuffleRequest message) {
    return new OpenShuffleRequest(
        message.getAttempt(),
        DECODED_SPECS.of(message.getReadSpec()),
        each(message.getPartitionsList(), ShuffleMessageCodec::decode),
        message.getByteLimit(),
        LinkState.valueOf(message.getLink().name()));
  }

  public static WorkerProto.ShufflePartitions encodePartitions(
      List<ShufflePartitionData> partitions) {
    var message = WorkerProto.ShufflePartitions.newBuilder();
    for (ShufflePartitionData partitionData : partitions) {
      message.addPartitions(
          WorkerProto.ShufflePartitions.ShufflePartitionData.newBuilder()
              .setMeasure(ValueMessageCodec.encode(partitionData.measure()))
              .addAllSizes(partitionData.sizes())
              .setSpilledBytes(partitionData.spilledBytes())
              .addAllBlocks(each(partitionData.blocks(), ShuffleMessageCodec::encode)));
    }
    return message.build();
  }

  public static List<ShufflePartitionData> decode(WorkerProto.ShufflePartitions message) {
    return each(
        message.getPartitionsList(),
        partition ->
            new ShufflePartitionData(
                ValueMessageCodec.decode(partition.getMeasure()),
                partition.getSizesList(),
                each(partition.getBlocksList(), ShuffleMessageCodec::decode),
                partition.getSpilledBytes()));
  }

  public static WorkerProto.ShuffleBlockRange encode(ShuffleBlockRange range) {
    var message = WorkerProto.ShuffleBlockRange.newBuilder();
    range.query().map(ShuffleMessageCodec::encode).ifPresent(message::setQuery);
    return message
        .setAttempt(range.attempt())
        .setReadSpec(ENCODED_SPECS.of(range.readSpec()))
        .setPartition(encode(range.partition()))
        .setFrom(range.from())
        .setTo(range.to())
        .setLink(WorkerProto.LinkState.valueOf(range.link().name()))
        .build();
  }

  public static ShuffleBlockRange decode(WorkerProto.ShuffleBlockRange message) {
    return new ShuffleBlockRange(
        message.getAttempt(),
        DECODED_SPECS.of(message.getReadSpec()),
        decode(message.getPartition()),
        message.getFrom(),
        message.getTo(),
        LinkState.valueOf(message.getLink().name()),
        given(message.hasQuery(), message.getQuery()).map(ShuffleMessageCodec::decode));
  }

  private static WorkerProto.FingerprintQuery encode(FingerprintQuery query) {
    var message =
        WorkerProto.FingerprintQuery.newBuilder().addAllKeys(query.keys()).setRange(query.range());
    query.stateMarker().ifPresent(message::setStateMarker);
    switch (query.question()) {
      case FingerprintQuery.ListBelow(int limit) -> message.setListBelow(limit);
      case FingerprintQuery.RowsWith(ImmutableBytes list) ->
          message.setRowsWith(UnsafeByteOperations.unsafeWrap(list.shared()));
    }
    return message.build();
  }

  private static FingerprintQuery decode(WorkerProto.FingerprintQuery message) {
    return new FingerprintQuery(
        message.getKeysList(),
        message.hasStateMarker() ? OptionalInt.of(message.getStateMarker()) : OptionalInt.empty(),
        message.getRange(),
        message.hasRowsWith()
            ? new FingerprintQuery.RowsWith(
                ImmutableBytes.adopt(message.getRowsWith().toByteArray()))
            : new FingerprintQuery.ListBelow(message.getListBelow()));
  }

  public static WorkerProto.Blocks encodeBlocks(List<ByteBuffer> blocks) {
    return WorkerProto.Blocks.newBuilder()
        .addAllBlocks(each(blocks, ShuffleMessageCodec::encode))
        .build();
  }

  public static List<ByteBuffer> decode(WorkerProto.Blocks message) {
    return each(message.getBlocksList(), ShuffleMessageCodec::decode);
  }

  /** Wraps the block without copying it, which is safe because blocks are never modified. */
  private static ByteString encode(ByteBuffer block) {
    return UnsafeByteOperations.unsafeWrap(block);
  }

  private static ByteBuffer decode(ByteString block) {
    return ByteBuffer.wrap(block.toByteArray());
  }

  private static WorkerProto.ShuffleReadSpec encode(ShuffleReadSpec readSpec) {
    ExpressionEncoder terms = new ExpressionEncoder();
    var message =
        WorkerProto.ShuffleReadSpec.newBuilder().setScan(terms.materializedScan(readSpec.scan()));
    readSpec
        .route()
        .ifPresent(
            route -> {
              message.setRoute(terms.routed(route.cuts(), route.keys()));
              route.nullKeyPartition().ifPresent(message::setNullKeyPartition);
            });
    return message.setGlossary(terms.glossary()).build();
  }

  private static ShuffleReadSpec decode(WorkerProto.ShuffleReadSpec message) {
    ExpressionDecoder terms = new ExpressionDecoder(message.getGlossary());
    OptionalInt nullKeyPartition =
        message.hasNullKeyPartition()
            ? OptionalInt.of(message.getNullKeyPartition())
            : OptionalInt.empty();
    return new ShuffleReadSpec(
        terms.materializedScan(message.getScan()),
        given(message.hasRoute(), message.getRoute())
            .map(
                it ->
                    new ShuffleReadSpec.Route(
                        terms.scheme(it.getScheme()), terms.keys(it), nullKeyPartition)));
  }

  private static WorkerProto.ShufflePartitionId encode(ShufflePartitionId shufflePartition) {
    return WorkerProto.ShufflePartitionId.newBuilder()
        .setTask(shufflePartition.task())
        .setPartition(shufflePartition.partition())
        .build();
  }

  private static ShufflePartitionId decode(WorkerProto.ShufflePartitionId message) {
    return new ShufflePartitionId(message.getTask(), message.getPartition());
  }
}
