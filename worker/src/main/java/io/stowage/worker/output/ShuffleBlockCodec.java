package io.stowage.worker.output;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.row.PackedRowCodec;
import io.stowage.columns.row.RowPage;
import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.sort.CompressionSorter;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;

/**
 * The bytes of a block of an exchange, on a link or a disk. The first byte says whether a block of
 * {@link BlockCodec} follows, and how hard that is coded. Or it says that the rows are packed, and
 * then come a CRC-32C of the rest, the number of buckets, and the pages.
 */
public final class ShuffleBlockCodec {
  private static final byte PACKED = -1;
  private static final byte LIGHTLY_CODED = 0;
  private static final byte ENTROPY_CODED = 1;
  private static final int CHECKED_FROM = 1 + Integer.BYTES;

  private final List<DataType> types;
  private final BlockCodec columns;
  private final boolean isForGrouping;
  private final UnaryOperator<Batch> sorter;

  public ShuffleBlockCodec(List<DataType> types) {
    this(types, false);
  }

  /** Hard coding may change the order of a block's rows if they are to be grouped. */
  ShuffleBlockCodec(List<DataType> types, boolean isForGrouping) {
    this.isForGrouping = isForGrouping;
    this.sorter =
        isForGrouping
            ? new CompressionSorter(types, CodingLevel.STANDARD)::sort
            : UnaryOperator.identity();
    this.types = types;
    this.columns = new BlockCodec(types);
  }

  boolean isForGrouping() {
    return isForGrouping;
  }

  byte[] encode(BlockRows rows, CodingLevel level) {
    boolean hard = level.includes(CodingLevel.ENTROPY);
    VectorArena arena = VectorArena.reusing();
    Batch batch = rows.toBatch(new RowUnpacker(types), arena);
    byte[] block = columns.encode(hard ? sorter.apply(batch) : batch, level);
    arena.recycle();
    byte form = hard ? ENTROPY_CODED : LIGHTLY_CODED;
    return ByteBuffer.allocate(1 + block.length).put(form).put(block).array();
  }

  static byte[] encodePacked(BlockRows.Packed rows) {
    List<PackedRowCodec.Encoded> pages = rows.pages().stream().map(PackedRowCodec::encode).toList();
    int bytes = pages.stream().mapToInt(PackedRowCodec.Encoded::bytes).sum();
    ByteBuffer block = ByteBuffer.allocate(CHECKED_FROM + Integer.BYTES + bytes);
    block.put(PACKED).putInt(0).putInt(rows.buckets());
    pages.forEach(page -> page.writeTo(block));
    block.putInt(1, checksum(block.array()));
    return block.array();
  }

  /** Whether encoding a block again at this level would save enough to be worth it. */
  static boolean gainsFrom(byte[] block, CodingLevel level) {
    return level.includes(CodingLevel.ENTROPY) && block[0] == LIGHTLY_CODED;
  }

  /**
   * Decodes a block. The result does not refer to the array.
   *
   * @throws StowageException {@code DATA_CORRUPTED} if the block is damaged
   */
  public BlockRows decode(byte[] block) {
    return decode(block, VectorArena.HEAP);
  }

  /** Likewise, into arrays that an arena lends. */
  public BlockRows decode(byte[] block, VectorArena arena) {
    if (block.length > 0 && block[0] != PACKED) {
      return new BlockRows.Decoded(columns.decode(block, 1, block.length - 1, arena));
    }
    ByteBuffer bytes = ByteBuffer.wrap(block);
    if (block.length <= CHECKED_FROM || bytes.getInt(1) != checksum(block)) {
      throw new StowageException(SqlState.DATA_CORRUPTED, "a block of packed rows is damaged");
    }
    int buckets = bytes.position(CHECKED_FROM).getInt();
    List<RowPage> pages = new ArrayList<>();
    while (bytes.hasRemaining()) {
      pages.add(PackedRowCodec.read(types, bytes));
    }
    return new BlockRows.Packed(pages, buckets);
  }

  public static boolean isPacked(byte[] block) {
    return block.length > 0 && block[0] == PACKED;
  }

  private static int checksum(byte[] block) {
    CRC32C crc = new CRC32C();
    crc.update(block, CHECKED_FROM, block.length - CHECKED_FROM);
    return (int) crc.getValue();
  }
}
