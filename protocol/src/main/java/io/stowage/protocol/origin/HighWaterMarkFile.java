package io.stowage.protocol.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the highest of some numbers, as evidence that it was once reached. The file is never
 * synced, so it costs almost nothing. It may therefore show too low a number after a power cut, or
 * 0 if it is damaged, but never too high a one.
 */
public final class HighWaterMarkFile {
  private static final int BYTES = 2 * Long.BYTES;

  private final Path file;
  private final String owner;
  private volatile long highest;

  /** It stays open while this object lives, since opening costs more than writing. */
  private @Nullable RandomAccessFile opened;

  /** A file that was written for another {@code owner} counts as missing. */
  public HighWaterMarkFile(Path file, String owner) throws IOException {
    this.file = file;
    this.owner = owner;
    byte[] stored =
        Arrays.copyOf(Files.exists(file) ? Files.readAllBytes(file) : new byte[0], BYTES);
    long number = ByteBuffer.wrap(stored).getLong();
    highest = Arrays.equals(stored, encode(number)) ? number : 0;
  }

  public long highest() {
    return highest;
  }

  public void raiseTo(long number) {
    if (number > highest) {
      write(number);
    }
  }

  private synchronized void write(long number) {
    highest = Math.max(highest, number);
    try {
      if (opened == null) {
        opened = new RandomAccessFile(file.toFile(), "rw");
      }
      opened.seek(0);
      opened.write(encode(highest));
    } catch (IOException _) {
      // The earlier number is still true, and the next one is tried again.
    }
  }

  private byte[] encode(long number) {
    CRC32C checksum = new CRC32C();
    checksum.update((owner + " " + number).getBytes(UTF_8));
    return ByteBuffer.allocate(BYTES).putLong(number).putLong(checksum.getValue()).array();
  }
}
