package io.stowage.coordinator.copyin;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A file that is written once, and then read in ranges by any thread. Each block's checksum stays
 * in memory, so a read gives the bytes that were written, or fails. It uses streams, since a
 * channel would close itself when a cancellation interrupts its thread.
 */
public final class ChecksummedSpoolFile {
  private static final int BLOCK_BYTES = 256 << 10;

  private final File file;
  private final OutputStream out;
  private final ByteBuffer unwritten = ByteBuffer.allocate(BLOCK_BYTES);
  private final List<Integer> checksums = new ArrayList<>();
  private long size;

  ChecksummedSpoolFile(File file) throws IOException {
    this.file = file;
    this.out = new FileOutputStream(file);
  }

  /** A new file, which {@link CopyInputSpool#deleteLeftovers} would find. */
  public static ChecksummedSpoolFile createIn(Path folder) throws IOException {
    return new ChecksummedSpoolFile(
        Files.createTempFile(Files.createDirectories(folder), "copy-", ".spool").toFile());
  }

  public long usableSpace() {
    return file.getUsableSpace();
  }

  public void append(byte[] bytes) throws IOException {
    for (int from = 0; from < bytes.length; ) {
      int length = Math.min(bytes.length - from, unwritten.remaining());
      unwritten.put(bytes, from, length);
      from += length;
      if (!unwritten.hasRemaining()) {
        writeBlock();
      }
    }
  }

  void finish() throws IOException {
    if (unwritten.position() > 0) {
      writeBlock();
    }
    out.close();
  }

  private void writeBlock() throws IOException {
    checksums.add(checksumOf(unwritten.array(), unwritten.position()));
    out.write(unwritten.array(), 0, unwritten.position());
    size += unwritten.position();
    unwritten.clear();
  }

  public byte[] read(long offset, int length) throws IOException {
    ByteBuffer range = ByteBuffer.allocate(length);
    byte[] block = new byte[(int) Math.min(BLOCK_BYTES, size)];
    try (RandomAccessFile in = new RandomAccessFile(file, "r")) {
      if (in.length() != size) {
        throw damaged();
      }
      for (long start = offset - offset % BLOCK_BYTES; range.hasRemaining(); start += BLOCK_BYTES) {
        int blockLength = (int) Math.min(BLOCK_BYTES, size - start);
        in.seek(start);
        in.readFully(block, 0, blockLength);
        if (checksumOf(block, blockLength) != checksums.get((int) (start / BLOCK_BYTES))) {
          throw damaged();
        }
        int skipped = (int) Math.max(0, offset - start);
        range.put(block, skipped, Math.min(range.remaining(), blockLength - skipped));
      }
    }
    return range.array();
  }

  public void delete() {
    try {
      out.close();
    } catch (IOException _) {
      // What could not be written is about to be deleted.
    }
    var _ = file.delete();
  }

  private static int checksumOf(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  private static StowageException damaged() {
    return new StowageException(
        SqlState.DATA_CORRUPTED,
        "a temporary file was damaged on the coordinator's disk; have that disk checked, and send the statement again");
  }
}
