package io.stowage.protocol.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.model.metric.WorkCounter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.UserDefinedFileAttributeView;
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

  private static final String ATTRIBUTE = "stowage.mark";

  private final Path file;
  private final String owner;
  private volatile long highest;
  private volatile long synced;
  private volatile long inAttribute;

  /** It stays open unless an interrupt closes it, since opening costs more than writing. */
  private @Nullable FileChannel opened;

  /** A file that was written for another {@code owner} counts as missing. */
  public HighWaterMarkFile(Path file, String owner) throws IOException {
    this.file = file;
    this.owner = owner;
    highest = Files.exists(file) ? decode(Files.readAllBytes(file)) : 0;
  }

  public long highest() {
    return highest;
  }

  public void raiseTo(long number) {
    if (number > highest) {
      write(number, false);
    }
  }

  /**
   * Likewise, and the number is on disk after the next sync of a folder, always the same, that the
   * caller must sync anyway. It travels in an extended attribute of that folder. Where the file
   * system has none, this syncs the file.
   */
  public void raiseWithNextSyncOf(Path folder, long number) {
    if (number > Math.max(synced, inAttribute)) {
      // The attribute counts only beside a file that has been synced once.
      write(number, !copyTo(folder, number) || synced == 0);
    }
  }

  /** Takes over a number that only the folder has kept. A lost file stays lost. */
  public void recoverFrom(Path folder) {
    ByteBuffer stored = ByteBuffer.allocate(BYTES);
    try {
      attributesOf(folder).read(ATTRIBUTE, stored);
      raiseTo(highest > 0 ? decode(stored.array()) : 0);
    } catch (IOException _) {
      // It has never had the attribute.
    }
  }

  private synchronized boolean copyTo(Path folder, long number) {
    long most = Math.max(highest, number);
    try {
      attributesOf(folder).write(ATTRIBUTE, ByteBuffer.wrap(encode(most)));
      inAttribute = most;
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static UserDefinedFileAttributeView attributesOf(Path folder) throws IOException {
    var view = Files.getFileAttributeView(folder, UserDefinedFileAttributeView.class);
    if (view == null) {
      throw new IOException("the file system has no extended attributes");
    }
    return view;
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

  private long decode(byte[] bytes) {
    byte[] stored = Arrays.copyOf(bytes, BYTES);
    long number = ByteBuffer.wrap(stored).getLong();
    return Arrays.equals(stored, encode(number)) ? number : 0;
  }

  private byte[] encode(long number) {
    CRC32C checksum = new CRC32C();
    checksum.update((owner + " " + number).getBytes(UTF_8));
    return ByteBuffer.allocate(BYTES).putLong(number).putLong(checksum.getValue()).array();
  }
}
