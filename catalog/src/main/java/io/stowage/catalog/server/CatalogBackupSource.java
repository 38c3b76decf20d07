package io.stowage.catalog.server;

import com.google.common.io.Closeables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.catalog.disk.CatalogImageFile;
import io.stowage.catalog.state.CatalogImage;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves a backup to a client in chunks. The image is encoded as the client reads it, so a backup
 * needs no room on the member's disk. Only one backup is served at a time.
 */
final class CatalogBackupSource {
  private static final int CHUNK_BYTES = 1 << 20;

  /** An image keeps replaced tables in the heap, so one that nobody reads is given up. */
  private static final int LONGEST_PAUSE_MINUTES = 10;

  private long backup;
  private long served;
  private Pipe.@Nullable SourceChannel image;
  private Future<?> encoded = CompletableFuture.completedFuture(true);

  /** Starts a new backup. The reader of an earlier one must start again. */
  synchronized void begin(long number, CatalogImage state) throws IOException {
    end();
    Pipe pipe = Pipe.open();
    var encoding =
        new FutureTask<>(
            () -> {
              try (var out = new BufferedOutputStream(Channels.newOutputStream(pipe.sink()))) {
                CatalogImageFile.write(state, out);
              }
              return true;
            });
    Thread.ofPlatform().name("catalog-backup").daemon().start(encoding);
    backup = number;
    served = 0;
    image = pipe.source();
    encoded = encoding;
  }

  /**
   * Returns the chunk at {@code offset}, or empty if that is not the next one of the current
   * backup. The chunk after the last has no bytes.
   */
  synchronized Optional<ByteBuffer> chunk(long number, long offset) throws IOException {
    if (image == null || number != backup || offset != served) {
      return Optional.empty();
    }
    byte[] bytes = Channels.newInputStream(image).readNBytes(CHUNK_BYTES);
    served += bytes.length;
    if (bytes.length == 0) {
      end();
      requireEncoded();
    } else {
      long reached = served;
      CompletableFuture.delayedExecutor(LONGEST_PAUSE_MINUTES, TimeUnit.MINUTES)
          .execute(() -> endIfStillAt(number, reached));
    }
    return Optional.of(ByteBuffer.wrap(bytes));
  }

  private void requireEncoded() throws IOException {
    try {
      Uninterruptibles.getUninterruptibly(encoded);
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    }
  }

  private synchronized void endIfStillAt(long number, long offset) {
    if (number == backup && offset == served) {
      end();
    }
  }

  /** The encoding thread's next write then fails. */
  private void end() {
    if (image != null) {
      Closeables.closeQuietly(Channels.newInputStream(image));
      image = null;
    }
  }
}
