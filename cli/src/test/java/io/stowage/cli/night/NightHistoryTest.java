package io.stowage.cli.night;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.cli.night.NightHistory.EarlierJob;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NightHistoryTest {
  /** The note is that of a run in which a SET failed, so that the job itself was not sent. */
  @ParameterizedTest
  @CsvSource({"failed, 42P01, /2", "failed, 40003, ''", "cancelled, 40003, ''", "running, '', ''"})
  void aJobGetsItsNextKeyOnlyIfItHasPublishedNothing(String state, String code, String suffix) {
    List<ScriptJob> jobs = JobFileParser.parse("f", "/f", "COPY t TO 's3://bucket/report'");
    String key = "monday/" + jobs.getFirst().identity();
    Map<String, EarlierJob> states =
        Map.of(key, new EarlierJob(state, code), key + "@0", new EarlierJob("done", ""));

    assertThat(new NightHistory("monday", jobs, states).keyOf(jobs.getFirst()))
        .isEqualTo(key + suffix);
  }
}
