package io.stowage.storage.store;

import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.storage.disk.ByteRange;
import io.stowage.storage.disk.Disk;
import io.stowage.storage.disk.DiskErrors;
import io.stowage.storage.disk.ReadAheadFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.List;

/** A stored file, open for reading at any position. Deleting the file does not disturb it. */
public final class LocalFileReader implements AutoCloseable {
  private final DataFile file;
  private final FileChannel channel;
  private final Disk disk;
  private final ReadAheadFile reader;

  LocalFileReader(DataFile file, FileChannel channel, Disk disk) {
    this.disk = disk;
    this.reader = new ReadAheadFile(channel, disk);
    this.file = file;
    this.channel = channel;
  }

  /** What the catalog says of this file. */
  public DataFile file() {
    return file;
  }

  /** As {@link ReadAheadFile#willRead}. */
  public void willRead(List<ByteRange> ranges) {
    reader.willRead(ranges);
  }

  /** Fills what remains of {@code target} with the bytes from {@code position} on. */
  public void read(long position, ByteBuffer target) {
    try {
      reader.read(position, target);
    } catch (EOFException e) {
      throw corrupt("%s of %d".formatted(e.getMessage(), file.size()));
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
    disk.suspect();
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
