package io.stowage.coordinator.copyin;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.coordinator.reply.ResultFormat;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.TempSpaceTracker;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.sql.statement.CopyOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** A COPY's input in a file, so that it takes no memory and every attempt can read it again. */
public final class CopyInputSpool implements AutoCloseable {
  private static final int CHUNK_BYTES = 4 << 20;

  /** The disk space that a spool leaves free for other users of the disk. */
  private static final long SPARE_DISK_BYTES = 256 << 20;

  private final ResultRowFormat.Copy format;
  private final List<Field> columns;
  private final TempSpaceTracker.UserAllowance allowance;
  private final AtomicLong charged = new AtomicLong();
  private final CopyInputSplitter splitter;
  private final Optional<PgTupleTranscoder> tuples;
  private final boolean isOnlyHashed;
  private final ChecksummedSpoolFile file;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private Optional<HashCode> digest = Optional.empty();
  private List<CopyInputSplitter.InputRange> ranges = List.of();
  private long bytesSinceCheck;

  public CopyInputSpool(
      Path folder,
      CopyOptions options,
      List<Field> columns,
      TempSpaceTracker.UserAllowance allowance) {
    if (!options.forceNull().isEmpty() || !options.forceNotNull().isEmpty()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY takes neither FORCE_NULL nor FORCE_NOT_NULL; choose a NULL text instead");
    }

    this.columns = List.copyOf(columns);
    this.allowance = allowance;
    boolean isBinary = options.format() == CopyOptions.Format.BINARY;
    this.format = isBinary ? new ResultRowFormat.Blocks() : ResultFormat.formOf(options, List.of());
    isOnlyHashed = isBinary && columns.isEmpty();
    tuples =
        isBinary && !isOnlyHashed ? Optional.of(new PgTupleTranscoder(columns)) : Optional.empty();
    this.splitter = CopyInputSplitter.of(options, CHUNK_BYTES);
    try {
      file = ChecksummedSpoolFile.createIn(folder);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Deletes the spools that an earlier run of the coordinator left in a folder. */
  public static void deleteLeftovers(Path folder) {
    try (DirectoryStream<Path> left = Files.newDirectoryStream(folder, "*.spool")) {
      for (Path spool : left) {
        Files.delete(spool);
      }
    } catch (IOException _) {
      // The first COPY makes the folder, and reports any trouble with it.
    }
  }

  /** The columns that the client was asked for. None if the COPY can only repeat an earlier one. */
  public List<Field> columns() {
    return columns;
  }

  public void write(ByteBuffer bytes) {
    byte[] sent = new byte[bytes.remaining()];
    bytes.get(sent);
    hasher.putBytes(sent);
    if (isOnlyHashed) {
      return;
    }
    append(tuples.map(binary -> binary.blocks(sent)).orElse(sent));
  }

  private void append(byte[] array) {
    allowance.charge(array.length);
    charged.addAndGet(array.length);
    splitter.scan(array);

    bytesSinceCheck += array.length;
    if (bytesSinceCheck > CHUNK_BYTES) {
      bytesSinceCheck = 0;
      if (file.usableSpace() < SPARE_DISK_BYTES) {
        throw new StowageException(
            SqlState.DISK_FULL,
            "the coordinator's disk has no room for the input; copy it in several parts");
      }
    }
    try {
      file.append(array);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Ends the input. */
  public void seal() {
    tuples.map(PgTupleTranscoder::finish).ifPresent(this::append);
    ranges = splitter.finish();
    digest = Optional.of(hasher.hash());
    try {
      file.finish();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /**
   * The digest of the whole input, however it was split into messages. Empty until the input has
   * ended.
   */
  public Optional<HashCode> digest() {
    return digest;
  }

  int chunks() {
    return ranges.size();
  }

  int length(int chunk) {
    return ranges.get(chunk).length();
  }

  CopyInputChunk chunk(int index) {
    CopyInputSplitter.InputRange range = ranges.get(index);
    try {
      byte[] bytes = file.read(range.offset(), range.length());
      return new CopyInputChunk(ImmutableBytes.adopt(bytes), range.firstLine(), format);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    file.delete();
    allowance.release(charged.getAndSet(0));
  }

  private static StowageException failure(IOException cause) {
    return new StowageException(
        SqlState.IO_ERROR,
        "the coordinator cannot keep the input of COPY on its disk: " + cause.getMessage(),
        cause);
  }
}
