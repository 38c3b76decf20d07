package io.stowage.columns.codec;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Serializes batches with one list of types into blocks, and deserializes them. Blocks are the
 * format of exchanges and spill files. Safe to share between threads.
 *
 * <p>A block starts with three little-endian integers: the CRC-32C of all that follows it, its
 * whole length, and its rows. A {@linkplain PageCodec page} for each column follows. If some are
 * predicted from others, a list says so, and those come last.
 */
public final class BlockCodec {
  public static final int HEADER_BYTES = 3 * Integer.BYTES;

  /**
   * A constant column takes no space per row, so only this limit bounds the decoded size of a
   * block.
   */
  public static final int MAX_ROWS = 1 << 20;

  /** Predicting hashes the source's values, and this bounds what colliding ones can cost. */
  private static final int MOST_PREDICTED_ROWS = 1 << 15;

  /** Predictions are chosen from one row in this many. */
  private static final int SAMPLED_SHARE = 8;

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
    return PageInput.within(header(header, from, LENGTH_AT), HEADER_BYTES, Integer.MAX_VALUE);
  }

  /**
   * Reads a block's row count from its header. The value is not verified until the block is
   * decoded.
   */
  public static int rows(byte[] header, int from) {
    return PageInput.within(header(header, from, ROWS_AT), 0, MAX_ROWS);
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
    byte[] block = write(batch, level);
    ByteBuffer.wrap(block)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(LENGTH_AT, block.length)
        .putInt(ROWS_AT, batch.rows())
        .putInt(0, computeChecksum(block, 0, block.length));
    return block;
  }

  private static byte[] write(Batch batch, CodingLevel level) {
    List<Vector> columns = batch.columns();
    boolean predicts = level.includes(CodingLevel.PREDICTED) && batch.rows() <= MOST_PREDICTED_ROWS;
    List<Optional<Prediction>> predictions =
        PredictionChooser.choose(columns, predicts ? batch.rows() / SAMPLED_SHARE : 0);
    try (PageOutput out = PageOutput.acquire(level)) {
      out.advance(HEADER_BYTES);
      boolean anyPredicted = predictions.stream().anyMatch(Optional::isPresent);
      out.writeFlag(anyPredicted);
      if (anyPredicted) {
        predictions.forEach(each -> out.writeNumber(Prediction.toNumber(each)));
      }
      for (int c : sourcesFirst(predictions)) {
        PageCodec.write(columns.get(c), predictorOf(predictions.get(c), columns), out);
      }
      return out.toArray();
    }
  }

  private List<Vector> read(int rows, PageInput in, VectorArena arena) {
    boolean anyPredicted = in.readFlag();
    PageInput.within(rows, 0, anyPredicted ? MOST_PREDICTED_ROWS : MAX_ROWS);
    List<Optional<Prediction>> predictions = new ArrayList<>();
    types.forEach(
        _ ->
            predictions.add(
                Prediction.fromNumber(anyPredicted ? in.readCount(2 * types.size()) : 0)));
    List<Vector> columns = Arrays.asList(new Vector[types.size()]);
    for (int c : sourcesFirst(predictions)) {
      if (predictions.get(c).flatMap(each -> predictions.get(each.source())).isPresent()) {
        throw PageInput.corrupt("a column is predicted from one that is predicted itself");
      }
      columns.set(
          c,
          PageCodec.read(types.get(c), rows, predictorOf(predictions.get(c), columns), in, arena));
    }
    return columns;
  }

  private static int[] sourcesFirst(List<Optional<Prediction>> predictions) {
    int[] order = new int[predictions.size()];
    for (int c = 0, front = 0, back = order.length; c < order.length; c++) {
      order[predictions.get(c).isEmpty() ? front++ : --back] = c;
    }
    return order;
  }

  private static @Nullable Predictor predictorOf(
      Optional<Prediction> prediction, List<Vector> columns) {
    return prediction.map(each -> each.from(columns.get(each.source()))).orElse(null);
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
    return decode(bytes, from, length, VectorArena.HEAP);
  }

  /** As {@link #decode(byte[], int, int)}, into arrays that an arena lends. */
  public Batch decode(byte[] bytes, int from, int length, VectorArena arena) {
    if (length(bytes, from) != length) {
      throw PageInput.corrupt("its length is wrong");
    }
    if (checksum(bytes, from) != computeChecksum(bytes, from, length)) {
      throw PageInput.corrupt("its checksum is wrong");
    }
    int rows = rows(bytes, from);
    PageInput in = new PageInput(bytes, from + HEADER_BYTES, from + length, mostExpandedBytes);
    Batch batch = Batch.of(rows, read(rows, in, arena));
    in.requireEnd();
    return batch;
  }

  private static int header(byte[] bytes, int from, int field) {
    if (bytes.length - from < HEADER_BYTES) {
      throw PageInput.corrupt("it ends within its header");
    }
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(from + field);
  }

  private static int computeChecksum(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from + LENGTH_AT, length - LENGTH_AT);
    return (int) crc.getValue();
  }
}
