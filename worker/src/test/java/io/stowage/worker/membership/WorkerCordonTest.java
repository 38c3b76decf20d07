package io.stowage.worker.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.protocol.link.CordonState;
import io.stowage.protocol.link.WorkerCordonApi.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cordon with the test's clock, coordinators and jobs. */
class WorkerCordonTest implements WorkerCordon.Audience {
  private static final Duration FOR_EVER = Duration.ofDays(1);

  private final List<CordonState.Kind> announced = new ArrayList<>();
  private Duration now = Duration.ZERO;
  private Duration neededUntil = FOR_EVER;
  private Duration coordinatorsUntil = FOR_EVER;
  private final WorkerCordon cordon =
      new WorkerCordon(this, () -> now.compareTo(neededUntil) < 0, time -> now = now.plus(time));

  @Override
  public boolean announce(CordonState state) {
    announced.add(state.kind());
    return isListening();
  }

  @Override
  public boolean isListening() {
    return now.compareTo(coordinatorsUntil) < 0;
  }

  @Test
  void aStopIsAnnouncedAndWaitsForTheJobs() {
    neededUntil = Duration.ofSeconds(3);
    cordon.prepareToStop();
    assertThat(announced).containsExactly(CordonState.Kind.STOPPING);
    assertThat(now).isEqualTo(neededUntil);
  }

  @Test
  void anIdleWorkerWaitsForTasksThatAreOnTheirWay() {
    neededUntil = Duration.ZERO;
    cordon.prepareToStop();
    assertThat(now).isEqualTo(WorkerCordon.TIME_TO_NOTICE);
  }

  @Test
  void aStopWaitsForABoundedTime() {
    cordon.prepareToStop();
    assertThat(now).isEqualTo(WorkerCordon.LONGEST_STOP.plus(WorkerCordon.TIME_TO_NOTICE));
  }

  @Test
  void aStopDoesNotWaitWithoutCoordinators() {
    coordinatorsUntil = Duration.ZERO;
    cordon.prepareToStop();
    assertThat(now).isZero();
  }

  @Test
  void aStopWaitsNoLongerThanTheCoordinatorsRun() {
    coordinatorsUntil = Duration.ofSeconds(2);
    cordon.prepareToStop();
    assertThat(now).isEqualTo(coordinatorsUntil);
  }

  @Test
  void aCordonCanBeTakenBackButAStopCannot() {
    cordon.setCordoned(true);
    assertThat(cordon.progress()).isEqualTo(Progress.NEEDED);
    neededUntil = now;
    assertThat(cordon.progress()).isEqualTo(Progress.MAY_STOP);
    cordon.setCordoned(false);
    assertThat(cordon.progress()).isEqualTo(Progress.NOT_CORDONED);
    cordon.prepareToStop();
    cordon.setCordoned(false);
    assertThat(cordon.state().kind()).isEqualTo(CordonState.Kind.STOPPING);
  }
}
