package io.stowage.acceptance.simulation.shim;

import io.stowage.acceptance.simulation.machine.SimulatedDisk;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.CopyOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ResourceBundle;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Shims for threads, random numbers, disks and logging. */
public final class SystemCallShims {
  private SystemCallShims() {}

  public static Thread start(Thread.Builder real, Runnable work) {
    return Thread.startVirtualThread(work);
  }

  public static ExecutorService newCachedThreadPool(ThreadFactory real) {
    return Executors.newVirtualThreadPerTaskExecutor();
  }

  public static long nextLong(ThreadLocalRandom real) {
    return SimulationEventLoop.current().random().nextLong();
  }

  public static long nextLong(ThreadLocalRandom real, long from, long to) {
    return SimulationEventLoop.current().random().nextLong(from, to);
  }

  public static UUID randomUUID() {
    return new UUID(0, SimulationEventLoop.current().random().nextLong());
  }

  public static FileChannel open(Path path, OpenOption... options) throws IOException {
    return disk().open(path, options);
  }

  public static int write(WritableByteChannel channel, ByteBuffer bytes) throws IOException {
    disk().requireRoom();
    return channel.write(bytes);
  }

  public static void force(FileChannel channel, boolean metadata) throws IOException {
    disk().force(channel);
  }

  public static Path move(Path from, Path to, CopyOption... options) throws IOException {
    return disk().move(from, to, options);
  }

  public static boolean deleteIfExists(Path path) throws IOException {
    return disk().delete(path);
  }

  public static System.Logger getLogger(String name) {
    return new Log(name);
  }

  /** Is called before any JDK method that needs a shim and has none, and fails the run. */
  public static void missing(String call) {
    SimulationEventLoop.current()
        .fail(new AssertionError("the simulation needs a shim for " + call));
  }

  private static SimulatedDisk disk() {
    return SimulationEventLoop.current().running().disk().orElseThrow();
  }

  /** Stowage logs at level ERROR only for its own bugs, so such a message fails the run. */
  private record Log(String getName) implements System.Logger {
    @Override
    public boolean isLoggable(Level level) {
      return true;
    }

    @Override
    public void log(
        Level level, @Nullable ResourceBundle bundle, String message, @Nullable Throwable cause) {
      SimulationEventLoop.current().note(() -> level + " " + message);
      if (level == Level.ERROR) {
        SimulationEventLoop.current()
            .fail(new AssertionError("a node logged an error: " + message, cause));
      }
    }

    @Override
    public void log(
        Level level, @Nullable ResourceBundle bundle, String format, Object @Nullable ... values) {
      log(level, bundle, format, (Throwable) null);
    }
  }
}
