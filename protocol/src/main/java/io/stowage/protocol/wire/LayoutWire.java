package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueWire.each;

import io.stowage.model.layout.Interval;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Point;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.Spread;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;

/** Schemes and layouts, to and from messages. */
public final class LayoutWire {
  private LayoutWire() {}

  public static ModelProto.Point encode(Point point) {
    var message = ModelProto.Point.newBuilder();
    return point.values().size() == 1
            && point.values().getFirst() instanceof Value.Whole(long whole)
        ? message.setWhole(whole).build()
        : message.addAllValues(each(point.values(), ValueWire::encode)).build();
  }

  public static Point decode(ModelProto.Point message) {
    return message.hasWhole()
        ? Point.of(new Value.Whole(message.getWhole()))
        : new Point(each(message.getValuesList(), ValueWire::decode));
  }

  public static ModelProto.Interval encode(Interval interval) {
    var message = ModelProto.Interval.newBuilder();
    interval.from().ifPresent(from -> message.setFrom(encode(from)));
    interval.to().ifPresent(to -> message.setTo(encode(to)));
    return message.build();
  }

  public static Interval decode(ModelProto.Interval message) {
    return new Interval(
        message.hasFrom() ? Optional.of(decode(message.getFrom())) : Optional.empty(),
        message.hasTo() ? Optional.of(decode(message.getTo())) : Optional.empty());
  }

  public static ModelProto.Routing encode(Routing routing) {
    var message =
        ModelProto.Routing.newBuilder().addAllKeyTypes(each(routing.keyTypes(), ValueWire::encode));
    return switch (routing) {
      case Routing.Hash hash -> message.setHashVersion(hash.version()).build();
      case Routing.Range range ->
          message
              .setRange(
                  ModelProto.Routing.Range.newBuilder()
                      .addAllDirections(each(range.directions(), ValueWire::encode)))
              .build();
    };
  }

  public static Routing decode(ModelProto.Routing message) {
    List<DataType> keyTypes = each(message.getKeyTypesList(), ValueWire::decode);
    return switch (message.getKindCase()) {
      case HASH_VERSION -> new Routing.Hash(message.getHashVersion(), keyTypes);
      case RANGE ->
          new Routing.Range(
              keyTypes, each(message.getRange().getDirectionsList(), ValueWire::decode));
      case KIND_NOT_SET -> throw ValueWire.missing("routing");
    };
  }

  public static ModelProto.Scheme encode(Scheme scheme) {
    var message =
        ModelProto.Scheme.newBuilder()
            .setRouting(encode(scheme.routing()))
            .setPartitions(scheme.partitions());
    switch (scheme.routing()) {
      case Routing.Hash _ when scheme.isEvenHash() -> {}
      case Routing.Hash _ -> scheme.bounds().forEach(bound -> message.addHashBounds(bound.hash()));
      case Routing.Range _ -> message.addAllRangeBounds(each(scheme.bounds(), LayoutWire::encode));
    }
    return message.build();
  }

  public static Scheme decode(ModelProto.Scheme message) {
    return switch (decode(message.getRouting())) {
      case Routing.Hash hash when message.getHashBoundsCount() == 0 ->
          Scheme.of(hash, Scheme.evenHashBounds(message.getPartitions()));
      case Routing.Hash hash ->
          Scheme.of(
              hash,
              Scheme.hashBounds(
                  message.getHashBoundsList().stream().mapToLong(Long::longValue).toArray()));
      case Routing.Range range when message.getRangeBoundsCount() == 0 ->
          Scheme.open(range, message.getPartitions());
      case Routing.Range range ->
          Scheme.of(range, each(message.getRangeBoundsList(), LayoutWire::decode));
    };
  }

  public static ModelProto.Spread encode(Spread spread) {
    var message = ModelProto.Spread.newBuilder();
    switch (spread) {
      case Spread.Partitioned(Scheme scheme, List<Integer> keys, Scheme slices) -> {
        var partitioned =
            message.getPartitionedBuilder().setScheme(encode(scheme)).addAllKeys(keys);
        if (!slices.equals(scheme)) {
          partitioned.setSlices(encode(slices));
        }
      }
      case Spread.Unpartitioned(int partitions) -> message.setUnpartitioned(partitions);
      case Spread.Replicated _ ->
          message.setReplicated(ModelProto.Spread.Replicated.getDefaultInstance());
    }
    return message.build();
  }

  public static Spread decode(ModelProto.Spread message) {
    return switch (message.getKindCase()) {
      case PARTITIONED -> {
        var partitioned = message.getPartitioned();
        Scheme scheme = decode(partitioned.getScheme());
        yield new Spread.Partitioned(
            scheme,
            partitioned.getKeysList(),
            partitioned.hasSlices() ? decode(partitioned.getSlices()) : scheme);
      }
      case UNPARTITIONED -> new Spread.Unpartitioned(message.getUnpartitioned());
      case REPLICATED -> new Spread.Replicated();
      case KIND_NOT_SET -> throw ValueWire.missing("spread");
    };
  }

  public static ModelProto.Layout encode(Layout layout) {
    return ModelProto.Layout.newBuilder()
        .setSpread(encode(layout.spread()))
        .addAllOrder(each(layout.order(), LayoutWire::encode))
        .build();
  }

  public static Layout decode(ModelProto.Layout message) {
    return new Layout(
        decode(message.getSpread()), each(message.getOrderList(), LayoutWire::decode));
  }

  static ModelProto.SortField encode(SortField step) {
    return ModelProto.SortField.newBuilder()
        .setField(step.field())
        .setDirection(ValueWire.encode(step.direction()))
        .build();
  }

  static SortField decode(ModelProto.SortField message) {
    return new SortField(message.getField(), ValueWire.decode(message.getDirection()));
  }
}
