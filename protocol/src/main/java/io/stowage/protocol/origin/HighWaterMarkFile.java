package io.stowage.protocol.origin;

import io.stowage.model.metric.WorkCounter;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the highest of some numbers, as evidence that it was once reached. The file is synced only
 * on request, so it costs almost nothing. It may otherwise show too low a number after a power cut,
 * or 0 if it is damaged, but never too high a one.
 */
public final class HighWaterMarkFile {
  private static final int BYTES = 2 * Long.BYTES;

  private final Path file;
  private final String owner;
  private volatile long highest;
  private volatile long synced;

  /** It stays open unless an interrupt closes it, since opening costs more than writing. */
  private @Nullable FileChannel opened;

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
      write(number, false);
    }
  }

  /** Likewise, and syncs the file unless it is known to have this number on disk. */
  public void raiseDurablyTo(long number) {
    if (number > synced) {
      write(number, true);
    }
  }

  private synchronized void write(long number, boolean sync) {
    highest = Math.max(highest, number);
    try {
      if (opened == null || !opened.isOpen()) {
        opened = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      }
      opened.write(ByteBuffer.wrap(encode(highest)), 0);
      if (sync && number > synced) {
        WorkCounter.SYNCS.increment();
        opened.force(false);
        synced = highest;
      }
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
