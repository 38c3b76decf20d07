package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.TermDecoder.given;
import static io.stowage.protocol.wire.ValueWire.each;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.protocol.link.Arrangement;
import io.stowage.protocol.link.BlockRange;
import io.stowage.protocol.link.Lane;
import io.stowage.protocol.link.Opening;
import io.stowage.protocol.link.Portion;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalInt;

/** Converts the requests and responses of a shuffle to protobuf messages and back. */
public final class ExchangeWire {
  private ExchangeWire() {}

  public static WorkerProto.Opening encode(Opening opening) {
    return WorkerProto.Opening.newBuilder()
        .setAttempt(opening.attempt())
        .setArrangement(encode(opening.arrangement()))
        .addAllLanes(each(opening.lanes(), ExchangeWire::encode))
        .setByteLimit(opening.byteLimit())
        .build();
  }

  public static Opening decode(WorkerProto.Opening message) {
    return new Opening(
        message.getAttempt(),
        decode(message.getArrangement()),
        each(message.getLanesList(), ExchangeWire::decode),
        message.getByteLimit());
  }

  public static WorkerProto.Portions encodePortions(List<Portion> portions) {
    var message = WorkerProto.Portions.newBuilder();
    for (Portion portion : portions) {
      message.addPortions(
          WorkerProto.Portions.Portion.newBuilder()
              .setMeasure(ValueWire.encode(portion.measure()))
              .addAllSizes(portion.sizes())
              .addAllBlocks(each(portion.blocks(), ExchangeWire::encode)));
    }
    return message.build();
  }

  public static List<Portion> decode(WorkerProto.Portions message) {
    return each(
        message.getPortionsList(),
        portion ->
            new Portion(
                ValueWire.decode(portion.getMeasure()),
                portion.getSizesList(),
                each(portion.getBlocksList(), ExchangeWire::decode)));
  }

  public static WorkerProto.BlockRange encode(BlockRange range) {
    return WorkerProto.BlockRange.newBuilder()
        .setAttempt(range.attempt())
        .setArrangement(encode(range.arrangement()))
        .setLane(encode(range.lane()))
        .setFrom(range.from())
        .setTo(range.to())
        .setCompress(range.compress())
        .build();
  }

  public static BlockRange decode(WorkerProto.BlockRange message) {
    return new BlockRange(
        message.getAttempt(),
        decode(message.getArrangement()),
        decode(message.getLane()),
        message.getFrom(),
        message.getTo(),
        message.getCompress());
  }

  public static WorkerProto.Blocks encodeBlocks(List<ByteBuffer> blocks) {
    return WorkerProto.Blocks.newBuilder().addAllBlocks(each(blocks, ExchangeWire::encode)).build();
  }

  public static List<ByteBuffer> decode(WorkerProto.Blocks message) {
    return each(message.getBlocksList(), ExchangeWire::decode);
  }

  /** Wraps the block without copying it, which is safe because blocks are never modified. */
  private static ByteString encode(ByteBuffer block) {
    return UnsafeByteOperations.unsafeWrap(block);
  }

  private static ByteBuffer decode(ByteString block) {
    return ByteBuffer.wrap(block.toByteArray());
  }

  private static WorkerProto.Arrangement encode(Arrangement arrangement) {
    TermEncoder terms = new TermEncoder();
    var message = WorkerProto.Arrangement.newBuilder().setScan(terms.heldScan(arrangement.scan()));
    arrangement
        .route()
        .ifPresent(
            route -> {
              message.setRoute(terms.routed(route.cuts(), route.keys()));
              route.strays().ifPresent(message::setStrays);
            });
    return message.setGlossary(terms.glossary()).build();
  }

  private static Arrangement decode(WorkerProto.Arrangement message) {
    TermDecoder terms = new TermDecoder(message.getGlossary());
    OptionalInt strays =
        message.hasStrays() ? OptionalInt.of(message.getStrays()) : OptionalInt.empty();
    return new Arrangement(
        terms.heldScan(message.getScan()),
        given(message.hasRoute(), message.getRoute())
            .map(
                it -> new Arrangement.Route(terms.scheme(it.getScheme()), terms.keys(it), strays)));
  }

  private static WorkerProto.Lane encode(Lane lane) {
    return WorkerProto.Lane.newBuilder()
        .setTask(lane.task())
        .setPartition(lane.partition())
        .build();
  }

  private static Lane decode(WorkerProto.Lane message) {
    return new Lane(message.getTask(), message.getPartition());
  }
}
