package io.stowage.storage.store;

import io.stowage.storage.disk.DiskErrors;
import io.stowage.storage.disk.ReadAheadFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** A file being written. Closing it before {@link #complete} leaves nothing behind. */
public final class LocalFileWriter implements DataFileOutput {
  private final UnsyncedFile draft;
  private final WritableByteChannel channel;
  private final Consumer<ByteBuffer> onWritten;
  private final Consumer<UnsyncedFile> store;
  private final CRC32C checksum = new CRC32C();
  private long size;
  private boolean completed;

  LocalFileWriter(
      UnsyncedFile draft,
      WritableByteChannel channel,
      Consumer<ByteBuffer> onWritten,
      Consumer<UnsyncedFile> store) {
    this.onWritten = onWritten;
    this.draft = draft;
    this.channel = channel;
    this.store = store;
  }

  /** Appends what remains of {@code bytes}. After a failure the file can no longer be completed. */
  @Override
  public void write(ByteBuffer bytes) {
    size += bytes.remaining();
    checksum.update(bytes.duplicate());
    ByteBuffer written = bytes.duplicate();
    try {
      while (bytes.hasRemaining()) {
        draft.disk().pace().timeWrite(bytes.remaining(), () -> channel.write(bytes));
      }
    } catch (IOException e) {
      draft.disk().suspect();
      close();
      throw DiskErrors.of("write file " + draft.id(), e);
    }
    onWritten.accept(written);
  }

  /** Reads bytes that have been written. Any thread may, until the file is synced or closed. */
  public ByteBuffer readBack(long position, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try (FileChannel file = FileChannel.open(draft.path())) {
      new ReadAheadFile(file, draft.disk()).read(position, bytes);
    }
    return bytes.flip();
  }

  @Override
  public long size() {
    return size;
  }

  /** CRC32C of all that was written. */
  @Override
  public int checksum() {
    return (int) checksum.getValue();
  }

  /** Adds the file to the store, where it can be read at once. It is not yet synced. */
  @Override
  public void complete() {
    if (!channel.isOpen()) {
      throw new IllegalStateException("file " + draft.id() + " is already closed");
    }
    closeChannel();
    completed = true;
    store.accept(draft);
  }

  @Override
  public void close() {
    if (!completed) {
      draft.discard();
      closeChannel();
    }
  }

  private void closeChannel() {
    try {
      channel.close();
    } catch (IOException e) {
      throw DiskErrors.of("write file " + draft.id(), e);
    }
  }
}
