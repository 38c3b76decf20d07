package io.stowage.bench.systems;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Stops processes for a while, and returns when they run again. A shell sends the signals, and
 * resumes them however it ends, even if this process has been killed.
 */
public final class ProcessStopper {
  private static final String SECOND_AT_QUARTER_SPEED =
      "kill -STOP $pids; sleep 0.075; kill -CONT $pids; sleep 0.025\n".repeat(10);

  private ProcessStopper() {}

  /** Lets them run for only 25 ms in every 100. */
  public static void slow(List<Long> pids, int seconds) throws IOException {
    run(pids, SECOND_AT_QUARTER_SPEED.repeat(seconds));
  }

  public static void pause(List<Long> pids, double seconds) throws IOException {
    run(pids, "kill -STOP $pids; sleep " + BigDecimal.valueOf(seconds).toPlainString());
  }

  private static void run(List<Long> pids, String script) throws IOException {
    SubprocessRunner.shell(
        "pids='%s'; trap 'kill -CONT $pids' EXIT; trap exit HUP INT TERM; %s"
            .formatted(
                pids.stream().map(String::valueOf).collect(Collectors.joining(" ")), script));
  }
}
