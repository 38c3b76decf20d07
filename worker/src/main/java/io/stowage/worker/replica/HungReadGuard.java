package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.storage.store.DamagedFileException;
import io.stowage.storage.store.LocalDataFileStore;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Runs work that reads whole replicas, and gives it up if one read never returns, as at a bad
 * sector. That replica then counts as damaged, and holds up no other. It is not read again while
 * that read lasts, so that retries do not use up the threads.
 *
 * <p>The work gets a platform thread, which can be left behind. A virtual one would keep its
 * carrier, and a worker that has lost all of those answers no call.
 */
public final class HungReadGuard implements AutoCloseable {
  /** It counts rounds and not time, so that a pause of the whole process proves nothing. */
  private static final int ROUNDS = 10;

  private static final Duration ROUND = Duration.ofSeconds(1);
  private static final int MOST_HUNG_THREADS = 256;
  private static final int VERIFY_BYTES = 1 << 18;

  private final LocalDataFileStore store;
  private final AtomicInteger hungThreads = new AtomicInteger();

  /** For each file at which a thread was left behind, whether that read is still waiting. */
  private final Map<FileId, BooleanSupplier> givenUp = new ConcurrentHashMap<>();

  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("replica-read").daemon().factory());

  public HungReadGuard(LocalDataFileStore store) {
    this.store = store;
  }

  /** Reads a whole replica, and tells whether it is missing, corrupt or unreadable. */
  public boolean isDamaged(DataFile file) {
    return run(
        reads -> {
          try {
            reads.readFrom(file, 0, () -> VERIFY_BYTES, _ -> {});
            return false;
          } catch (DamagedFileException _) {
            return true;
          }
        },
        _ -> true);
  }

  /** Notes that a new replica is taking the place of the old one, whose read may hang for ever. */
  public void forget(FileId file) {
    givenUp.remove(file);
  }

  private boolean stillHangs(FileId file) {
    return givenUp.getOrDefault(file, () -> false).getAsBoolean();
  }

  /** Returns what the work does, or else what {@code ifHung} makes of the file that it hangs at. */
  <T> T run(Function<ReplicaReads, T> work, Function<FileId, T> ifHung) {
    if (hungThreads.get() >= MOST_HUNG_THREADS) {
      throw new StowageException(
          SqlState.IO_ERROR,
          "the disk does not finish its reads; check it, and restart the worker");
    }
    ReplicaReads reads = new ReplicaReads(store, this::stillHangs);
    CompletableFuture<T> result = CompletableFuture.supplyAsync(() -> work.apply(reads), threads);
    Optional<ReplicaReads.Read> last = Optional.empty();
    for (int rounds = 0; !endsWithinARound(result); ) {
      Optional<ReplicaReads.Read> read = reads.underWay();
      rounds = read.isPresent() && read.equals(last) ? rounds + 1 : 1;
      last = read;
      if (rounds == ROUNDS) {
        FileId file = read.orElseThrow().file();
        BooleanSupplier waits = () -> reads.underWay().equals(read);
        givenUp.put(file, waits);
        hungThreads.incrementAndGet();
        var _ =
            result.whenComplete(
                (_, _) -> {
                  givenUp.remove(file, waits);
                  hungThreads.decrementAndGet();
                });
        return ifHung.apply(file);
      }
    }
    return result.join();
  }

  private static boolean endsWithinARound(CompletableFuture<?> work) {
    return work.handle((_, _) -> true)
        .completeOnTimeout(false, ROUND.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  @Override
  public void close() {
    threads.shutdown();
  }
}
