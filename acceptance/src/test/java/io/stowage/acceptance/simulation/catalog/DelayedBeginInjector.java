package io.stowage.acceptance.simulation.catalog;

import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.JobCatalogCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Delays the Begin of a job that reads a second layout, until a layout has been built or dropped or
 * a few seconds have passed. A plan otherwise begins within milliseconds, and random delays hardly
 * ever let its layout change in between.
 */
public final class DelayedBeginInjector {
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(4);
  private static final double SHARE_DELAYED = 0.5;

  private final SimulationEventLoop simulation;
  private final List<Runnable> held = new ArrayList<>();
  private Optional<Consumer<JobReadWriteSet>> onDelayed = Optional.empty();

  DelayedBeginInjector(SimulationEventLoop simulation) {
    this.simulation = simulation;
  }

  /** Starts to delay, and passes each delayed plan to the callback, which can change its layout. */
  public void enable(Consumer<JobReadWriteSet> callback) {
    onDelayed = Optional.of(callback);
  }

  void deliverOrDelay(CatalogRequest<?> request, Runnable delivery) {
    Optional<JobReadWriteSet> plan =
        plansOf(request).filter(DelayedBeginInjector::readsLayout).findFirst();
    if (onDelayed.isPresent()
        && !simulation.faultsHaveEnded()
        && plan.isPresent()
        && simulation.chance(SHARE_DELAYED)) {
      held.add(delivery);
      simulation.after(Duration.ZERO, () -> onDelayed.orElseThrow().accept(plan.get()));
      simulation.after(LONGEST_HOLD, () -> release(delivery));
    } else {
      delivery.run();
    }
  }

  void committed(TableChange change) {
    if (change instanceof TableChange.BuildLayout
        || change instanceof TableChange.ExtendLayout
        || change instanceof TableChange.DropLayout) {
      for (Runnable delivery : held) {
        simulation.count("Begin delivered just after a second layout changed");
        simulation.after(Duration.ZERO, () -> release(delivery));
      }
    }
  }

  private void release(Runnable delivery) {
    if (held.remove(delivery)) {
      delivery.run();
    }
  }

  private static Stream<JobReadWriteSet> plansOf(CatalogRequest<?> request) {
    return switch (request) {
      case JobCatalogCommand.Begin begin -> Stream.of(begin.readWriteSet());
      case JobCatalogCommand.Submit submit -> submit.readWriteSet().stream();
      case JobCatalogCommand.NewJobBatch batch ->
          batch.jobs().stream().flatMap(DelayedBeginInjector::plansOf);
      default -> Stream.empty();
    };
  }

  private static boolean readsLayout(JobReadWriteSet plan) {
    return plan.purpose() == JobPurpose.ORDINARY && plan.readsAnySecondLayout();
  }
}
