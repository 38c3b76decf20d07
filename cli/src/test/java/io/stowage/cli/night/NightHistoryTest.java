package io.stowage.cli.night;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMultimap;
import io.stowage.cli.night.NightHistory.EarlierJob;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NightHistoryTest {
  @Test
  void aCorrectionWaitsForTheJobThatItCorrects() {
    var running = new EarlierJob(7, "monday/" + "5e".repeat(16) + "-0", "running", "", "t", false);
    var history = new NightHistory("monday", List.of(), List.of(running));
    var ledger = new NightLedger("monday", history, Set.of(), List.of());
    var cluster = new ClusterNames("ana", "public", ImmutableMultimap.of(), Set.of(), Set.of());

    assertThatThrownBy(() -> new RecordedNight(List.of(), ledger, cluster))
        .hasMessageContainingAll("job 7", "is still running");
  }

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
