package io.stowage.worker.output;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.row.RowPage;
import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.protocol.link.FingerprintQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers one {@link FingerprintQuery}. Each can be answered from the rows themselves, and {@link
 * ListedKeyHashes} only saves hashing them again.
 */
final class FingerprintResponder {
  /** Unpacking one row by itself costs about as much as so many in a range. */
  private static final int ROWS_PER_PICK = 8;

  private final List<DataType> types;
  private final ListedKeyHashes listed;
  private final FingerprintQuery query;
  private final CodingLevel level;
  private final int[] keys;

  private final RowUnpacker keyUnpacker;
  private final RowUnpacker unpacker;
  private final VectorArena arena = VectorArena.reusing();
  private final long[] wholeHashes = new long[BlockRows.MOST_ROWS];

  FingerprintResponder(PartitionedTaskOutput output, FingerprintQuery query, CodingLevel level) {
    this.types = output.types();
    this.listed = output.listedHashes();
    this.query = query;
    this.level = level;
    this.keys = query.keys().stream().mapToInt(Integer::intValue).toArray();
    this.keyUnpacker = new RowUnpacker(new ColumnSelection(types, keys).types());
    this.unpacker = new RowUnpacker(types);
  }

  List<byte[]> answer(List<OutputBlock> blocks) {
    List<byte[]> answer =
        switch (query.question()) {
          case FingerprintQuery.ListBelow(int limit) -> list(blocks, limit);
          case FingerprintQuery.RowsWith(ImmutableBytes wanted) ->
              select(blocks, FingerprintList.decode(wanted.shared()).membership());
        };
    arena.recycle();
    return answer;
  }

  private List<byte[]> list(List<OutputBlock> blocks, int limit) {
    long rows = blocks.stream().mapToLong(it -> it.measure().rows()).sum();
    FingerprintList.Builder singles =
        new FingerprintList.Builder(rows * Math.min(limit, query.range()) / query.range());
    FingerprintList.Builder states = new FingerprintList.Builder(0);
    for (OutputBlock block : blocks) {
      beginBlock();
      int[] hashes = listed.take(block, query.keys()).orElseGet(() -> hashesOf(block));
      listed.keep(block, query.keys(), hashes);
      Vector marker = markerOf(block);
      for (int row = 0; row < hashes.length; row++) {
        int fingerprint = fingerprint(hashes[row]);
        if (fingerprint < limit) {
          (marker == null || marker.isNull(row) ? singles : states).add(fingerprint);
        }
      }
    }
    return List.of(singles.build().encode(level), states.build().encode(level));
  }

  private List<byte[]> select(List<OutputBlock> blocks, IntPredicate isWanted) {
    List<byte[]> encoded = new ArrayList<>();
    List<Batch> parts = new ArrayList<>();
    int[] chosen = new int[BlockRows.MOST_ROWS];
    DataSize collected = DataSize.ZERO;
    for (OutputBlock block : blocks) {
      beginBlock();
      int[] hashes = listed.take(block, query.keys()).orElseGet(() -> hashesOf(block));
      int count = 0;
      for (int row = 0; row < hashes.length; row++) {
        if (isWanted.test(fingerprint(hashes[row]))) {
          chosen[count++] = row;
        }
      }
      if (count > 0) {
        parts.add(pick(block, chosen, count).compact());
        collected = collected.plus(new DataSize(count, parts.getLast().expandedBytes()));
      }
      if (collected.rows() >= BlockRows.MOST_ROWS / 2
          || collected.bytes() >= Batch.TARGET_BYTES / 2) {
        encoded.add(encodeAndClear(parts));
        collected = DataSize.ZERO;
      }
    }
    if (!parts.isEmpty()) {
      encoded.add(encodeAndClear(parts));
    }
    return encoded;
  }

  private Batch pick(OutputBlock block, int[] chosen, int count) {
    try (BlockRows all = block.open()) {
      if (!(all instanceof BlockRows.Packed packed) || ROWS_PER_PICK * count > all.rows()) {
        return all.toBatch(unpacker, arena).select(chosen, count);
      }
      int next = 0;
      int first = 0;
      for (RowPage page : packed.pages()) {
        for (; next < count && chosen[next] < first + page.rows(); next++) {
          unpacker.add(page, chosen[next] - first, chosen[next] - first + 1);
        }
        first += page.rows();
      }
      return unpacker.take(arena);
    }
  }

  private byte[] encodeAndClear(List<Batch> parts) {
    byte[] block = new BlockCodec(types).encode(Batch.concat(parts), level);
    parts.clear();
    return block;
  }

  private @Nullable Vector markerOf(OutputBlock block) {
    int[] marker = query.stateMarker().stream().toArray();
    return marker.length == 0
        ? null
        : read(block, marker, new RowUnpacker(List.of(types.get(marker[0])))).column(0);
  }

  /** A hash's top bits may have chosen the partition, so this takes the others. */
  private int[] hashesOf(OutputBlock block) {
    Batch rows = read(block, keys, keyUnpacker);
    RowHashes.fill(rows, wholeHashes);
    return IntArrays.lowHalves(wholeHashes, rows.rows(), VectorArena.HEAP);
  }

  private Batch read(OutputBlock block, int[] positions, RowUnpacker ofThose) {
    try (BlockRows all = block.open();
        BlockRows wanted = all.project(positions)) {
      return wanted.toBatch(ofThose, arena);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private void beginBlock() {
    if (Thread.currentThread().isVirtual()) {
      // Pings and heartbeats share this thread's carrier.
      Thread.yield();
    }
    arena.recycle();
  }

  private int fingerprint(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * query.range()) >>> Integer.SIZE);
  }
}
