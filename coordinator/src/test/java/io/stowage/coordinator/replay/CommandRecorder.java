package io.stowage.coordinator.replay;

import com.google.protobuf.ByteString;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.codec.CatalogRequestCodec;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.schema.CatalogMemoryLimit;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.time.CatalogTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Applies a catalog's commands, and writes them with their outcomes to a log for {@link LogReplay}.
 */
public final class CommandRecorder implements InMemoryCatalog.CommandApplier {
  /** The system property that names a folder, in which each catalog of a test then leaves a log. */
  public static final String FOLDER_PROPERTY = "catalog.logs";

  private static final int COMMANDS_PER_IMAGE = 8;

  private final Path log;
  private final long capacity;
  private int commands;

  CommandRecorder(Path log, long capacity) {
    this.log = log;
    this.capacity = capacity;
  }

  /** For one new catalog. It records only if {@link #FOLDER_PROPERTY} is set. */
  public static InMemoryCatalog.CommandApplier ifAskedFor() {
    String folder = System.getProperty(FOLDER_PROPERTY);
    try {
      return folder == null
          ? CatalogState::apply
          : new CommandRecorder(
              Files.createTempFile(Path.of(folder), "catalog", ".log"), CatalogMemoryLimit.NONE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized <R> R apply(CatalogState state, CatalogCommand<R> command, CatalogTime now) {
    R reply;
    try {
      reply = state.apply(command, now, capacity);
    } catch (RuntimeException rejection) {
      record(state, command, now, new byte[0], rejection.toString());
      throw rejection;
    }
    record(state, command, now, CatalogRequestCodec.encodeReply(command, reply), "");
    return reply;
  }

  private void record(
      CatalogState state,
      CatalogCommand<?> command,
      CatalogTime now,
      byte[] reply,
      String rejection) {
    try {
      new RecordedCommand(
              ByteString.copyFrom(CatalogRequestCodec.encode(command)),
              now.millis(),
              capacity,
              ByteString.copyFrom(reply),
              rejection,
              ++commands % COMMANDS_PER_IMAGE == 0 ? imageOf(state) : ByteString.EMPTY)
          .appendTo(log);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static ByteString imageOf(CatalogState state) throws IOException {
    ByteString.Output image = ByteString.newOutput();
    state.image().writeTo(image);
    return image.toByteString();
  }
}
