package io.stowage.catalog.history;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An append-only log of immutable records. The latest few are kept as objects, and the others in
 * compressed blocks. Only one thread may use it; other threads read its {@link #image}.
 */
final class CompressedRecordLog<T> {
  static final int BLOCK_RECORDS = 256;

  private final RecordLogSchema<T> schema;
  private final NavigableMap<Integer, CompressedRecordBlock> blocks = new TreeMap<>();
  private final List<T> tail;
  private final ObjIntConsumer<CompressedRecordBlock> onChange;
  private int lastBlock;
  private int sealedRecords;
  private long bytes;

  /** The index and the list of blocks are both built when they are first needed. */
  private @Nullable RecordTagIndex index;

  private @Nullable List<CompressedRecordBlock> blockList;

  CompressedRecordLog(CompressedRecordLogImage<T> image) {
    this(image, (_, _) -> {});
  }

  /** {@code onChange} is given each block that is added, with 1, or removed, with -1. */
  CompressedRecordLog(
      CompressedRecordLogImage<T> image, ObjIntConsumer<CompressedRecordBlock> onChange) {
    this.onChange = onChange;
    schema = image.schema();
    image.blocks().forEach(this::add);
    tail = new ArrayList<>(image.tail());
  }

  CompressedRecordLogImage<T> image() {
    if (blockList == null) {
      blockList = List.copyOf(blocks.values());
    }
    return new CompressedRecordLogImage<>(schema, blockList, List.copyOf(tail));
  }

  int size() {
    return sealedRecords + tail.size();
  }

  /** The size of its blocks. */
  long bytes() {
    return bytes;
  }

  void append(T record) {
    tail.add(record);
    if (tail.size() >= BLOCK_RECORDS) {
      add(CompressedRecordBlock.of(tail, schema));
      tail.clear();
    }
  }

  /** The latest record that has this first tag and passes the test. */
  Optional<T> findLatest(int tag, Predicate<T> test) {
    if (index == null) {
      index = new RecordTagIndex(blocks);
    }
    Stream<T> sealed =
        index
            .blocksWith(tag)
            .mapToObj(blocks::get)
            .flatMap(Stream::ofNullable)
            .flatMap(
                block -> block.read(schema, position -> block.tag(position, 0) == tag).stream());
    ToIntFunction<T> tagOf = schema.tags().getFirst();
    return Stream.concat(sealed, tail.stream().filter(each -> tagOf.applyAsInt(each) == tag))
        .filter(test)
        .reduce((_, later) -> later);
  }

  /** Removes and returns the oldest block. The log must have one. */
  CompressedRecordBlock removeOldestBlock() {
    return remove(blocks.firstKey());
  }

  /**
   * Removes the records whose rank is below {@code cutoff}, and returns the tag in {@code column}
   * of each.
   */
  IntStream removeRanksBelow(long cutoff, int column) {
    IntStream.Builder removed = IntStream.builder();
    for (int number : List.copyOf(blocks.keySet())) {
      CompressedRecordBlock block = blocks.get(number);
      if (block != null && block.minRank() < cutoff) {
        IntStream.range(0, block.size())
            .filter(position -> block.rank(position) < cutoff)
            .forEach(position -> removed.add(block.tag(position, column)));
        remove(number);
        if (block.maxRank() >= cutoff) {
          put(
              number,
              CompressedRecordBlock.of(block.read(schema, at -> block.rank(at) >= cutoff), schema));
        }
      }
    }
    Predicate<T> isBelow = each -> schema.rank().applyAsLong(each) < cutoff;
    tail.stream().filter(isBelow).mapToInt(schema.tags().get(column)).forEach(removed);
    tail.removeIf(isBelow);
    return removed.build();
  }

  private void add(CompressedRecordBlock block) {
    put(++lastBlock, block);
    if (index != null && index.hasRoomFor(block)) {
      index.add(lastBlock, block);
    } else {
      index = null;
    }
  }

  private void put(int number, CompressedRecordBlock block) {
    blocks.put(number, block);
    count(block, 1);
  }

  private CompressedRecordBlock remove(int number) {
    CompressedRecordBlock block = Objects.requireNonNull(blocks.remove(number));
    count(block, -1);
    return block;
  }

  private void count(CompressedRecordBlock block, int sign) {
    sealedRecords += sign * block.size();
    bytes += sign * block.bytes();
    onChange.accept(block, sign);
    blockList = null;
  }
}
