package io.stowage.catalog.history;

import io.stowage.catalog.codec.ImageProto;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An immutable view of a {@link CompressedRecordLog} at one moment. */
record CompressedRecordLogImage<T>(
    RecordLogSchema<T> schema, List<CompressedRecordBlock> blocks, List<T> tail) {
  /** A test of one tag. */
  record Condition(int column, IntPredicate test) {}

  private record Hit(long rank, CompressedRecordBlock block, int position) {}

  /** The blocks, and then the tail as a block of its own. */
  Stream<ImageProto.CompressedRecordBlock> toMessages(ImageProto.CompressedRecordBlock.Log log) {
    Stream<ImageProto.CompressedRecordBlock.Builder> last =
        tail.isEmpty()
            ? Stream.empty()
            : Stream.of(CompressedRecordBlock.of(tail, schema).toMessage().setTail(true));
    return Stream.concat(blocks.stream().map(CompressedRecordBlock::toMessage), last)
        .map(block -> block.setLog(log).build());
  }

  IntStream tags(int column) {
    return IntStream.concat(
        blocks.stream()
            .flatMapToInt(
                block -> IntStream.range(0, block.size()).map(at -> block.tag(at, column))),
        tail.stream().mapToInt(schema.tags().get(column)));
  }

  /**
   * The records with ranks from {@code min} to {@code max} that meet all conditions, in no order.
   * If there are more than {@code limit}, some are left out, but none of the {@code limit} lowest,
   * or highest.
   */
  Stream<T> select(long min, long max, List<Condition> conditions, int limit, boolean highest) {
    Comparator<Hit> rising = Comparator.comparingLong(Hit::rank);
    Queue<Hit> worstFirst = new PriorityQueue<>(highest ? rising : rising.reversed());
    long low = min;
    long high = max;
    for (CompressedRecordBlock block : highest ? blocks.reversed() : blocks) {
      for (int at = 0;
          at < block.size() && block.maxRank() >= low && block.minRank() <= high;
          at++) {
        long rank = block.rank(at);
        if (rank >= low && rank <= high && meets(conditions, block, at)) {
          worstFirst.add(new Hit(rank, block, at));
          // Records that rank worse than an evicted one cannot be in the result.
          if (worstFirst.size() > limit && highest) {
            low = worstFirst.remove().rank();
          } else if (worstFirst.size() > limit) {
            high = worstFirst.remove().rank();
          }
        }
      }
    }
    return Stream.concat(
        decode(worstFirst), tail.stream().filter(each -> matches(each, min, max, conditions)));
  }

  private Stream<T> decode(Queue<Hit> hits) {
    Map<CompressedRecordBlock, BitSet> positions = new HashMap<>();
    hits.forEach(
        hit -> positions.computeIfAbsent(hit.block(), _ -> new BitSet()).set(hit.position()));
    return positions.entrySet().stream()
        .flatMap(wanted -> wanted.getKey().read(schema, wanted.getValue()::get).stream());
  }

  private boolean matches(T record, long min, long max, List<Condition> conditions) {
    long rank = schema.rank().applyAsLong(record);
    return rank >= min
        && rank <= max
        && conditions.stream()
            .allMatch(
                each -> each.test().test(schema.tags().get(each.column()).applyAsInt(record)));
  }

  private static boolean meets(
      List<Condition> conditions, CompressedRecordBlock block, int position) {
    for (int i = 0; i < conditions.size(); i++) {
      Condition condition = conditions.get(i);
      if (!condition.test().test(block.tag(position, condition.column()))) {
        return false;
      }
    }
    return true;
  }
}
