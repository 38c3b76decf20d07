package io.stowage.bench.systems;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Does the same step for many items, a few at a time, and stops at a failure. */
public final class ConcurrentSteps {
  public interface Step<T> {
    void run(T item) throws SQLException, IOException, InterruptedException;
  }

  private ConcurrentSteps() {}

  public static <T> void forEach(List<T> items, int atOnce, Step<T> step)
      throws IOException, InterruptedException {
    try (ExecutorService threads = Executors.newFixedThreadPool(atOnce)) {
      List<Future<T>> steps =
          items.stream().map(item -> threads.submit(() -> run(step, item))).toList();
      try {
        for (Future<T> started : steps) {
          started.get();
        }
      } finally {
        threads.shutdownNow();
      }
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
  }

  private static <T> T run(Step<T> step, T item)
      throws SQLException, IOException, InterruptedException {
    step.run(item);
    return item;
  }
}
