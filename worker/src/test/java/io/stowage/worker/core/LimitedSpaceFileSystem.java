package io.stowage.worker.core;

import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.withSettings;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.spi.FileSystemProvider;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.mockito.MockSettings;

/** Real files, behind paths whose writes fail as the system's do once so many bytes are written. */
final class LimitedSpaceFileSystem {
  private final Map<Object, Object> originals =
      Collections.synchronizedMap(new IdentityHashMap<>());
  private final Set<Thread> writers = ConcurrentHashMap.newKeySet();
  private final AtomicLong room = new AtomicLong(Long.MAX_VALUE);
  private final FileSystem fileSystem =
      standIn(FileSystem.class, FileSystems.getDefault(), withSettings());
  private final FileSystemProvider provider =
      standIn(FileSystemProvider.class, FileSystems.getDefault().provider(), withSettings());

  private volatile boolean hidesMounts;

  Path at(Path folder) {
    return standIn(Path.class, folder, withSettings());
  }

  void leaveRoomFor(long bytes) {
    room.set(bytes);
  }

  /** As when the process has no descriptor left with which to read it. */
  void hideListOfMounts() {
    hidesMounts = true;
  }

  Set<Thread> writers() {
    return writers;
  }

  private <T> T standIn(Class<T> type, T original, MockSettings settings) {
    T standIn =
        mock(
            type,
            settings
                .stubOnly()
                .defaultAnswer(
                    call -> forward(original, call.getMethod(), call.getRawArguments())));
    originals.put(standIn, original);
    return standIn;
  }

  private @Nullable Object forward(Object original, Method method, Object[] arguments)
      throws Throwable {
    if (original instanceof FileChannel channel) {
      if (method.getName().equals("implCloseChannel")) {
        channel.close();
        return null;
      }
      if (method.getName().equals("write")) {
        writers.add(Thread.currentThread());
        if (room.addAndGet(-((ByteBuffer) arguments[0]).remaining()) < 0) {
          throw new IOException("No space left on device");
        }
      }
    }
    if (hidesMounts && method.getName().equals("getFileStore")) {
      throw new IOException("Mount point not found");
    }
    Object[] real = Arrays.stream(arguments).map(it -> originals.getOrDefault(it, it)).toArray();
    try {
      return switch (method.invoke(original, real)) {
        case Path path -> at(path);
        case FileSystem _ -> fileSystem;
        case FileSystemProvider _ -> provider;
        case FileChannel channel ->
            standIn(FileChannel.class, channel, withSettings().useConstructor());
        case Object other -> other;
        case null -> null;
      };
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
