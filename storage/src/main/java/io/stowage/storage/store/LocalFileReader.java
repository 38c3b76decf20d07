package io.stowage.storage.store;

import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;

/** A stored file, open for reading at any position. Deleting the file does not disturb it. */
public final class LocalFileReader implements AutoCloseable {
  private final DataFile file;
  private final FileChannel channel;

  LocalFileReader(DataFile file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** What the catalog says of this file. */
  public DataFile file() {
    return file;
  }

  /** Fills what remains of {@code target} with the bytes from {@code position} on. */
  public void read(long position, ByteBuffer target) {
    try {
      for (long at = position; target.hasRemaining(); ) {
        int count = channel.read(target, at);
        if (count < 0) {
          throw corrupt("it ends at byte %d of %d".formatted(at, file.size()));
        }
        at += count;
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Creates the error for a corrupt file, where {@code evidence} says what is wrong with it. */
  public DamagedFileException corrupt(String evidence) {
    return DamagedFileException.corrupt(file.id(), evidence);
  }

  void checkSize() {
    try {
      long size = channel.size();
      if (size != file.size()) {
        throw corrupt("it has %d bytes, not %d".formatted(size, file.size()));
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** An interrupt closes the channel, which does not mean that the file is damaged. */
  private StowageException failure(IOException cause) {
    return cause instanceof ClosedChannelException
        ? DiskErrors.of("read file " + file.id(), cause)
        : DamagedFileException.unreadable(file.id(), cause);
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw failure(e);
    }
  }
}
