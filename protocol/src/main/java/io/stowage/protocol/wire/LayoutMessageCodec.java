package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueMessageCodec.each;

import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.HashFunction;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Schemes and layouts, to and from messages. */
public final class LayoutMessageCodec {
  private LayoutMessageCodec() {}

  public static ModelProto.RoutingPoint encode(RoutingPoint point) {
    var message = ModelProto.RoutingPoint.newBuilder();
    return point.values().size() == 1
            && point.values().getFirst() instanceof Value.Whole(long whole)
        ? message.setWhole(whole).build()
        : message.addAllValues(each(point.values(), ValueMessageCodec::encode)).build();
  }

  public static RoutingPoint decode(ModelProto.RoutingPoint message) {
    return message.hasWhole()
        ? RoutingPoint.of(new Value.Whole(message.getWhole()))
        : new RoutingPoint(each(message.getValuesList(), ValueMessageCodec::decode));
  }

  public static ModelProto.RoutingInterval encode(RoutingInterval interval) {
    var message = ModelProto.RoutingInterval.newBuilder();
    interval.from().ifPresent(from -> message.setFrom(encode(from)));
    interval.to().ifPresent(to -> message.setTo(encode(to)));
    return message.build();
  }

  public static RoutingInterval decode(ModelProto.RoutingInterval message) {
    return new RoutingInterval(
        message.hasFrom() ? Optional.of(decode(message.getFrom())) : Optional.empty(),
        message.hasTo() ? Optional.of(decode(message.getTo())) : Optional.empty());
  }

  public static ModelProto.Routing encode(Routing routing) {
    var message =
        ModelProto.Routing.newBuilder()
            .addAllKeyTypes(each(routing.keyTypes(), ValueMessageCodec::encode));
    return switch (routing) {
      case Routing.Hash(HashFunction.Native(int version), List<DataType> _) ->
          message.setHashVersion(version).build();
      case Routing.Hash(IcebergBucketHash(int modulus), List<DataType> _) ->
          message.setIcebergBucketModulus(modulus).build();
      case Routing.Range range ->
          message
              .setRange(
                  ModelProto.Routing.Range.newBuilder()
                      .addAllDirections(each(range.directions(), ValueMessageCodec::encode)))
              .build();
    };
  }

  public static Routing decode(ModelProto.Routing message) {
    List<DataType> keyTypes = each(message.getKeyTypesList(), ValueMessageCodec::decode);
    return switch (message.getKindCase()) {
      case HASH_VERSION ->
          new Routing.Hash(new HashFunction.Native(message.getHashVersion()), keyTypes);
      case ICEBERG_BUCKET_MODULUS ->
          new Routing.Hash(new IcebergBucketHash(message.getIcebergBucketModulus()), keyTypes);
      case RANGE ->
          new Routing.Range(
              keyTypes, each(message.getRange().getDirectionsList(), ValueMessageCodec::decode));
      case KIND_NOT_SET -> throw ValueMessageCodec.missing("routing");
    };
  }

  public static ModelProto.Scheme encode(Scheme scheme) {
    var message = encodeOriginal(scheme.original());
    if (!scheme.group().equals(ColocationGroup.CLUSTER)) {
      message
          .getGroupBuilder()
          .setId(scheme.group().id())
          .addAllPoints(scheme.group().points())
          .setOwnSlices(scheme.group().ownSlices())
          .setDeclared(scheme.group().declared());
    }
    if (scheme.partitions() > scheme.original().partitions()) {
      IntStream.range(1, scheme.partitions())
          .filter(scheme::startsAtAddedBound)
          .forEach(partition -> message.addAddedBounds(encode(scheme.bounds().get(partition - 1))));
    }
    return message.build();
  }

  private static ModelProto.Scheme.Builder encodeOriginal(Scheme scheme) {
    var message =
        ModelProto.Scheme.newBuilder()
            .setRouting(encode(scheme.routing()))
            .setPartitions(scheme.partitions())
            .setFollowsWidth(scheme.followsWidth());
    switch (scheme.routing()) {
      case Routing.Hash _ when scheme.isEvenHash() -> {}
      case Routing.Hash _ -> scheme.bounds().forEach(bound -> message.addHashBounds(bound.hash()));
      case Routing.Range _ ->
          message.addAllRangeBounds(each(scheme.bounds(), LayoutMessageCodec::encode));
    }
    return message;
  }

  public static Scheme decode(ModelProto.Scheme message) {
    Scheme original =
        decodeOriginal(message)
            .in(
                new ColocationGroup(
                    message.getGroup().getId(),
                    message.getGroup().getPointsList(),
                    message.getGroup().getOwnSlices(),
                    message.getGroup().getDeclared()));
    return message.getAddedBoundsCount() == 0
        ? original
        : original.grownAt(each(message.getAddedBoundsList(), LayoutMessageCodec::decode));
  }

  private static Scheme decodeOriginal(ModelProto.Scheme message) {
    return switch (decode(message.getRouting())) {
      case Routing.Hash hash when message.getHashBoundsCount() == 0 ->
          Scheme.of(hash, Scheme.evenHashBounds(message.getPartitions()));
      case Routing.Hash hash ->
          Scheme.of(
              hash,
              Scheme.hashBounds(
                  message.getHashBoundsList().stream().mapToLong(Long::longValue).toArray()));
      case Routing.Range range when message.getFollowsWidth() ->
          Scheme.openForWidth(range, message.getPartitions());
      case Routing.Range range when message.getRangeBoundsCount() == 0 ->
          Scheme.open(range, message.getPartitions());
      case Routing.Range range ->
          Scheme.of(range, each(message.getRangeBoundsList(), LayoutMessageCodec::decode));
    };
  }

  public static ModelProto.TablePartitioning encode(TablePartitioning partitioning) {
    var message = ModelProto.TablePartitioning.newBuilder();
    switch (partitioning) {
      case TablePartitioning.Partitioned(Scheme scheme, List<Integer> keys, Scheme slices) -> {
        var partitioned =
            message.getPartitionedBuilder().setScheme(encode(scheme)).addAllKeys(keys);
        if (!slices.equals(scheme)) {
          partitioned.setSlices(encode(slices));
        }
      }
      case TablePartitioning.Unpartitioned(int partitions) -> message.setUnpartitioned(partitions);
      case TablePartitioning.Replicated _ ->
          message.setReplicated(ModelProto.TablePartitioning.Replicated.getDefaultInstance());
    }
    return message.build();
  }

  public static TablePartitioning decode(ModelProto.TablePartitioning message) {
    return switch (message.getKindCase()) {
      case PARTITIONED -> {
        var partitioned = message.getPartitioned();
        Scheme scheme = decode(partitioned.getScheme());
        yield new TablePartitioning.Partitioned(
            scheme,
            partitioned.getKeysList(),
            partitioned.hasSlices() ? decode(partitioned.getSlices()) : scheme);
      }
      case UNPARTITIONED -> new TablePartitioning.Unpartitioned(message.getUnpartitioned());
      case REPLICATED -> new TablePartitioning.Replicated();
      case KIND_NOT_SET -> throw ValueMessageCodec.missing("partitioning");
    };
  }

  public static ModelProto.Layout encode(Layout layout) {
    var message = ModelProto.Layout.newBuilder();
    layout
        .subpartitioning()
        .map(SubpartitioningMessageCodec::encode)
        .ifPresent(message::setSubpartitioning);
    return message
        .setPartitioning(encode(layout.partitioning()))
        .addAllOrder(each(layout.order(), LayoutMessageCodec::encode))
        .build();
  }

  public static Layout decode(ModelProto.Layout message) {
    return new Layout(
        decode(message.getPartitioning()),
        each(message.getOrderList(), LayoutMessageCodec::decode),
        SubpartitioningMessageCodec.decode(message.getSubpartitioning()));
  }

  static ModelProto.SortField encode(SortField step) {
    return ModelProto.SortField.newBuilder()
        .setField(step.field())
        .setDirection(ValueMessageCodec.encode(step.direction()))
        .build();
  }

  static SortField decode(ModelProto.SortField message) {
    return new SortField(message.getField(), ValueMessageCodec.decode(message.getDirection()));
  }
}
