package io.stowage.worker.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.execution.memory.MemoryPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CopyLoadBudgetTest {
  private final CopyLoadBudget budget = new CopyLoadBudget(new MemoryPool(300));

  private final class Load {
    final CompletableFuture<Void> started = new CompletableFuture<>();
    final CompletableFuture<Void> ended = new CompletableFuture<>();

    Load(long bytes) {
      var _ =
          budget.whenItFits(
              bytes,
              () -> {
                started.complete(null);
                return ended;
              });
    }
  }

  @Test
  void loadsStartInOrderAsTheyFitAndAnOversizedOneRunsAlone() {
    List<Load> loads = Stream.of(50, 50, 500, 1).map(Load::new).toList();
    assertThat(loads).map(load -> load.started.isDone()).containsExactly(true, true, false, false);
    loads.get(0).ended.complete(null);
    loads.get(1).ended.completeExceptionally(new IllegalStateException());
    loads.get(2).started.join();
    assertThat(loads.get(3).started).isNotDone();
    loads.get(2).ended.complete(null);
    loads.get(3).started.join();
  }
}
