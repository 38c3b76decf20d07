package io.stowage.coordinator.copy;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.stowage.coordinator.reply.Presentation;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.TempSpace;
import io.stowage.model.stage.Bytes;
import io.stowage.protocol.engine.InputChunk;
import io.stowage.sql.statement.CopyOptions;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A COPY's input in a file, so that it takes no memory and every attempt can read it again. It uses
 * streams, since a channel would close itself when a cancellation interrupts its thread.
 */
public final class Spool implements AutoCloseable {
  private static final int CHUNK_BYTES = 4 << 20;
  private static final int BUFFER_BYTES = 64 << 10;

  /** The disk space that a spool leaves free for other users of the disk. */
  private static final long SPARE_DISK_BYTES = 256 << 20;

  private final CopyOptions options;
  private final TempSpace.Account account;
  private final AtomicLong charged = new AtomicLong();
  private final Cutter cutter;
  private final File file;
  private final OutputStream out;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private Optional<HashCode> digest = Optional.empty();
  private List<Cutter.Stretch> stretches = List.of();
  private long bytesSinceCheck;

  public Spool(Path folder, CopyOptions options, TempSpace.Account account) {
    if (!options.forceNull().isEmpty() || !options.forceNotNull().isEmpty()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY takes neither FORCE_NULL nor FORCE_NOT_NULL; choose a NULL text instead");
    }
    this.options = options;
    this.account = account;
    this.cutter = Cutter.of(options, CHUNK_BYTES);
    try {
      file = Files.createTempFile(Files.createDirectories(folder), "copy-", ".spool").toFile();
      out = new BufferedOutputStream(new FileOutputStream(file), BUFFER_BYTES);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Deletes the spools that an earlier run of the coordinator left in a folder. */
  public static void sweep(Path folder) {
    try (DirectoryStream<Path> left = Files.newDirectoryStream(folder, "*.spool")) {
      for (Path spool : left) {
        Files.delete(spool);
      }
    } catch (IOException _) {
      // The first COPY makes the folder, and reports any trouble with it.
    }
  }

  public void write(ByteBuffer bytes) {
    byte[] array = new byte[bytes.remaining()];
    bytes.get(array);
    account.charge(array.length);
    charged.addAndGet(array.length);
    cutter.scan(array);
    hasher.putBytes(array);
    bytesSinceCheck += array.length;
    if (bytesSinceCheck > CHUNK_BYTES) {
      bytesSinceCheck = 0;
      if (file.getUsableSpace() < SPARE_DISK_BYTES) {
        throw new StowageException(
            SqlState.DISK_FULL,
            "the coordinator's disk has no room for the input; copy it in several parts");
      }
    }
    try {
      out.write(array);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Ends the input. */
  public void seal() {
    stretches = cutter.finish();
    digest = Optional.of(hasher.hash());
    try {
      out.close();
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
    return stretches.size();
  }

  int length(int chunk) {
    return stretches.get(chunk).length();
  }

  InputChunk chunk(int index) {
    Cutter.Stretch stretch = stretches.get(index);
    byte[] bytes = new byte[stretch.length()];
    try (RandomAccessFile in = new RandomAccessFile(file, "r")) {
      in.seek(stretch.offset());
      in.readFully(bytes);
    } catch (IOException e) {
      throw failure(e);
    }
    return new InputChunk(
        Bytes.adopt(bytes), stretch.firstLine(), Presentation.formOf(options, List.of()));
  }

  @Override
  public void close() {
    try {
      out.close();
    } catch (IOException _) {
      // What could not be flushed is about to be deleted.
    }
    var _ = file.delete();
    account.release(charged.getAndSet(0));
  }

  private static StowageException failure(IOException cause) {
    return new StowageException(
        SqlState.IO_ERROR,
        "the coordinator cannot keep the input of COPY on its disk: " + cause.getMessage(),
        cause);
  }
}
