package io.stowage.coordinator.progress;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.stage.TaskTimes;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StageTimelineTest {
  private static final long MS = 1000;

  private static List<Task> task(int id, int worker) {
    return List.of(new Task(id, new WorkerId("w" + worker), 0, Map.of(), List.of()));
  }

  private static List<TaskOutcome> done(TaskTimes times) {
    var report =
        new TaskReport(0, List.of(), TaskCounters.ZERO, 0, List.of(), List.of(), List.of());
    return List.of(new TaskOutcome.Done(report.timed(times)));
  }

  @Test
  void namesTheLastWorkerAndWhatItWaitedFor() {
    var stage = new StageTimeline(1, "scan", 0);
    for (int worker = 0; worker < 9; worker++) {
      stage.answered(
          stage.sent(task(worker, worker), 0),
          done(new TaskTimes(0, 0, 100 * MS, 0, 0, 0)),
          (100 + worker) * MS);
    }
    StageTimeline.Call slow = stage.sent(task(9, 9), 0);
    StageTimes running = stage.times(300 * MS);
    stage.answered(slow, done(new TaskTimes(0, 0, 110 * MS, 0, 0, 80 * MS)), 500 * MS);
    StageTimes ended = stage.times(900 * MS);

    assertThat(running)
        .extracting("running", "lastWorker", "lastTask", "lastCauseMs")
        .containsExactly(true, "w9", 9, 300.0);
    assertThat(ended)
        .extracting("halfMs", "mostMs", "lastMs", "lastWorker", "lastCause", "lastCauseMs")
        .containsExactly(104.0, 108.0, 500.0, "w9", "call", 306.0);
  }

  @Test
  void thePartsAddUpToAWorkersTimeHoweverItsCallsOverlap() {
    Random random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      var stage = new StageTimeline(1, "scan", 0);
      long now = 0;
      for (int id = 0; id < 5; id++) {
        now += MS * random.nextInt(1, 500);
        long sentAt = random.nextLong(now);
        long[] p = random.longs(6, 0, (now - sentAt) / 6 + 1).toArray();
        var times = new TaskTimes(p[0], p[1], p[2], p[3], p[4], p[5]);
        stage.answered(stage.sent(task(id, 0), sentAt), done(times), now);
      }
      StageTimes times = stage.times(now);
      assertThat(times.typicalMs().values().stream().mapToDouble(ms -> ms).sum())
          .isCloseTo(times.lastMs(), within(0.5));
    }
  }
}
