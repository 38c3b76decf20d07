package io.stowage.cli.night;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.cli.night.NightHistory.EarlierJob;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NightHistoryTest {
  @ParameterizedTest
  @CsvSource({"failed, 42P01, /2", "failed, 40003, ''", "cancelled, 40003, ''", "running, '', ''"})
  void aJobGetsItsNextKeyOnlyIfItHasPublishedNothing(String state, String code, String suffix) {
    List<ScriptJob> jobs = JobFileParser.parse("f", "/f", "COPY t TO 's3://bucket/report'");
    String key = "monday/" + jobs.getFirst().identity();
    var earlier = new EarlierJob(1, key, state, code, "", false);

    assertThat(new NightHistory("monday", jobs, List.of(earlier)).keyOf(jobs.getFirst(), false))
        .isEqualTo(key + suffix);
  }
}
