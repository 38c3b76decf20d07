package io.stowage.columns.codec;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Serializes batches with one list of types into blocks, and deserializes them. Blocks are the
 * format of exchanges and spill files. Safe to share between threads.
 *
 * <p>A block starts with three little-endian integers: the CRC-32C of all that follows it, its
 * whole length, and its rows. Each column then has its NULLs, if any, and its other values.
 */
public final class BlockCodec {
  public static final int HEADER_BYTES = 3 * Integer.BYTES;

  /**
   * A constant column takes no space per row, so only this limit bounds the decoded size of a
   * block.
   */
  public static final int MAX_ROWS = 1 << 20;

  private static final int LENGTH_AT = Integer.BYTES;
  private static final int ROWS_AT = 2 * Integer.BYTES;

  private final List<DataType> types;
  private final long mostExpandedBytes;

  /** Creates a codec for blocks that the cluster made itself. */
  public BlockCodec(List<DataType> types) {
    this(types, Long.MAX_VALUE);
  }

  /**
   * Creates a codec for blocks from clients. Decoding fails if it would take more than {@code
   * mostExpandedBytes} of memory.
   */
  public BlockCodec(List<DataType> types, long mostExpandedBytes) {
    this.mostExpandedBytes = mostExpandedBytes;
    this.types = List.copyOf(types);
  }

  /**
   * Reads a block's total length from its header. The value is not verified until the block is
   * decoded.
   */
  public static int length(byte[] header, int from) {
    return BlockByteCursor.within(header(header, from, LENGTH_AT), HEADER_BYTES, Integer.MAX_VALUE);
  }

  /**
   * Reads a block's row count from its header. The value is not verified until the block is
   * decoded.
   */
  public static int rows(byte[] header, int from) {
    return BlockByteCursor.within(header(header, from, ROWS_AT), 0, MAX_ROWS);
  }

  /** Reads a block's checksum from its header, without verifying it. */
  public static int checksum(byte[] header, int from) {
    return header(header, from, 0);
  }

  /** Encodes a batch of at most {@link #MAX_ROWS} rows as one block. */
  public byte[] encode(Batch batch) {
    return encode(batch, CodingLevel.FAST);
  }

  /** As {@link #encode(Batch)}, with at most the effort of this level. */
  public byte[] encode(Batch batch, CodingLevel level) {
    if (batch.rows() > MAX_ROWS || batch.width() != types.size()) {
      throw new IllegalArgumentException(
          "cannot encode %d rows of %d columns as one block of %s"
              .formatted(batch.rows(), batch.width(), types));
    }
    byte[] block = write(batch.columns());
    ByteBuffer.wrap(block)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(LENGTH_AT, block.length)
        .putInt(ROWS_AT, batch.rows())
        .putInt(0, computeChecksum(block, 0, block.length));
    return block;
  }

  private static byte[] write(List<Vector> columns) {
    BlockEncodeBuffer out = BlockEncodeBuffer.acquire();
    try {
      out.advance(HEADER_BYTES);
      columns.forEach(column -> ColumnCodec.write(column, out));
      return out.toArray();
    } finally {
      out.release();
    }
  }

  public Batch decode(byte[] block) {
    return decode(block, 0, block.length);
  }

  /**
   * Decodes the block that fills exactly this range. The result does not refer to the array.
   *
   * @throws StowageException {@code DATA_CORRUPTED} if they are anything but a block of these types
   */
  public Batch decode(byte[] bytes, int from, int length) {
    if (length(bytes, from) != length) {
      throw BlockByteCursor.corrupt("its length is wrong");
    }
    if (checksum(bytes, from) != computeChecksum(bytes, from, length)) {
      throw BlockByteCursor.corrupt("its checksum is wrong");
    }
    int rows = rows(bytes, from);
    BlockByteCursor in =
        new BlockByteCursor(bytes, from + HEADER_BYTES, from + length, mostExpandedBytes);
    Batch batch = Batch.of(rows, types.stream().map(t -> ColumnCodec.read(t, rows, in)).toList());
    in.requireEnd();
    return batch;
  }

  private static int header(byte[] bytes, int from, int field) {
    if (bytes.length - from < HEADER_BYTES) {
      throw BlockByteCursor.corrupt("it ends within its header");
    }
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(from + field);
  }

  private static int computeChecksum(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from + LENGTH_AT, length - LENGTH_AT);
    return (int) crc.getValue();
  }
}
