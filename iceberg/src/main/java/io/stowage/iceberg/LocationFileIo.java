package io.stowage.iceberg;

import com.google.common.base.Suppliers;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.storage.objectstore.ObjectReader;
import io.stowage.storage.objectstore.ObjectStore;
import io.stowage.storage.objectstore.PendingObject;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * Gives Iceberg's library access to metadata files through a location's store. So whatever paths a
 * table's metadata names, nothing outside the location is read or written.
 */
final class LocationFileIo implements FileIO {
  private static final int REQUEST_BYTES = 4 << 20;

  private final ObjectStore store;

  LocationFileIo(Location location) {
    this.store = ObjectStore.of(location);
  }

  @Override
  public InputFile newInputFile(String path) {
    return new Input(path);
  }

  @Override
  public InputFile newInputFile(ManifestFile manifest) {
    InputFile file = FileIO.super.newInputFile(manifest);
    ManifestCheck.requireWhole(manifest, file);
    return file;
  }

  static RuntimeException cutOff(String url) {
    return notRetried(
        new StowageException(
            SqlState.BAD_COPY_FILE_FORMAT, url + " is damaged: it has been cut off"));
  }

  @Override
  public OutputFile newOutputFile(String path) {
    return new Output(path);
  }

  /**
   * Deletes nothing. The library cleans up after a commit that it takes to have failed, which may
   * be the repetition of one that succeeded and has the same manifests.
   */
  @Override
  public void deleteFile(String path) {}

  @Override
  public Map<String, String> properties() {
    return Map.of();
  }

  /** The store has retried already, and Iceberg would retry any other exception for minutes. */
  private static <T> T withoutRetries(Supplier<T> read) {
    try {
      return read.get();
    } catch (StowageException e) {
      throw notRetried(e);
    }
  }

  private static RuntimeException notRetried(StowageException error) {
    return new NotFoundException(error, "%s", error.getMessage());
  }

  private final class Input implements InputFile {
    private final String path;
    private final Supplier<Optional<StoredObject>> found;

    Input(String path) {
      this.path = path;
      this.found =
          Suppliers.memoize(() -> withoutRetries(() -> store.find(ExternalUrls.canonical(path))));
    }

    @Override
    public long getLength() {
      return object().size();
    }

    @Override
    public SeekableInputStream newStream() {
      return new BufferedInput(withoutRetries(() -> store.open(object())));
    }

    @Override
    public String location() {
      return path;
    }

    @Override
    public boolean exists() {
      return found.get().isPresent();
    }

    private StoredObject object() {
      return found.get().orElseThrow(() -> new NotFoundException("%s does not exist", path));
    }
  }

  private static final class BufferedInput extends SeekableInputStream {
    private final ObjectReader reader;
    private byte[] buffer = new byte[0];
    private long bufferStart;
    private long position;

    BufferedInput(ObjectReader reader) {
      this.reader = reader;
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void seek(long to) {
      position = to;
    }

    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      long left = reader.object().size() - position;
      if (left <= 0) {
        return -1;
      }
      if (position < bufferStart || position >= bufferStart + buffer.length) {
        buffer = withoutRetries(() -> reader.read(position, (int) Math.min(left, REQUEST_BYTES)));
        bufferStart = position;
      }
      int from = (int) (position - bufferStart);
      int count = Math.min(length, buffer.length - from);
      System.arraycopy(buffer, from, into, offset, count);
      position += count;
      return count;
    }

    @Override
    public void close() {
      reader.close();
    }
  }

  /** Iceberg puts a random id into the name of every metadata file, so none is ever replaced. */
  private final class Output implements OutputFile {
    private final String path;

    Output(String path) {
      this.path = path;
    }

    @Override
    public PositionOutputStream create() {
      return new PublishedOnClose(ExternalUrls.literal(path));
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
      return create();
    }

    @Override
    public String location() {
      return path;
    }

    @Override
    public InputFile toInputFile() {
      return newInputFile(path);
    }
  }

  private final class PublishedOnClose extends PositionOutputStream {
    private final String url;
    private final PendingObject pending;
    private long position;
    private boolean closed;

    PublishedOnClose(String url) {
      this.url = url;
      this.pending = store.create(url);
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      pending.write(ByteBuffer.wrap(bytes, offset, length));
      position += length;
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        try (pending) {
          store.publishUnderOwnName(url, pending.finish());
        }
      }
    }
  }
}
