package io.stowage.bench.multinight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.stowage.bench.freight.FreightWorkload;
import io.stowage.bench.reference.TableChecksum;
import io.stowage.bench.workload.WorkloadJob;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BenchmarkRoundScheduleTest {
  private static final FreightWorkload FREIGHT = new FreightWorkload(0.002, 1);

  private final RecurringJobSource source = new RecurringJobSource(FREIGHT, 1, 2);

  @Test
  void aChangingNightReplacesMostTemplatesAndKeepsEveryJobsInputs() {
    BenchmarkRoundSchedule night = BenchmarkRoundSchedule.changing(source, 100);
    Set<String> first = templates(night.rounds().getFirst());
    Set<String> last = templates(night.rounds().getLast());

    assertThat(Sets.union(first, last)).hasSize(40);
    assertThat(Sets.intersection(first, last)).hasSizeLessThan(14);
    for (BenchmarkRoundSchedule.Round round : night.rounds()) {
      assertThat(round.jobs().stream().map(WorkloadJob::name))
          .containsAll(round.jobs().stream().flatMap(job -> job.inputs().stream()).toList());
    }
  }

  @Test
  void theTablesGrowByADayInEachRoundAndAreCompleteForTheNight() {
    BenchmarkRoundSchedule night = BenchmarkRoundSchedule.growing(source, 80, 3);

    assertThat(night.rounds().stream().map(BenchmarkRoundSchedule.Round::daysMissing).skip(9))
        .containsExactly(3, 2, 1, 0, 0, 0);
    assertThat(night.periods().getLast())
        .isEqualTo(new BenchmarkRoundSchedule.Period("night after them", 13, 15));
  }

  @Test
  void aJobKeepsItsChecksumUnderANewNameButNotOverOtherRows(@TempDir Path folder) throws Exception {
    List<BenchmarkRoundSchedule.Round> rounds =
        BenchmarkRoundSchedule.recurring(source, 80).rounds();
    ReferenceChecksumCache checksums = new ReferenceChecksumCache("test");
    try (ReferenceTablesByDay tables = new ReferenceTablesByDay(FREIGHT, folder)) {
      checksums.prepare(rounds.get(0), tables);
      checksums.prepare(rounds.get(2), tables);
      List<TableChecksum> complete =
          rounds.get(0).jobs().stream().map(checksums::expected).toList();
      assertThat(rounds.get(2).jobs().stream().map(checksums::expected)).isEqualTo(complete);

      checksums.prepare(new BenchmarkRoundSchedule.Round(rounds.get(2).jobs(), 20), tables);
      assertThat(rounds.get(2).jobs().stream().map(checksums::expected)).isNotEqualTo(complete);
    }
  }

  @Test
  void adHocJobsNeverRepeatTheirKeysAndValues() {
    var table = List.of(new AdHocJobGenerator.Source("t", List.of("a", "b"), "a"));

    assertThat(new AdHocJobGenerator(table, 1).jobs(2)).hasSize(2);
    assertThatThrownBy(() -> new AdHocJobGenerator(table, 1).jobs(3))
        .hasMessageContaining("only about 2");
  }

  private static Set<String> templates(BenchmarkRoundSchedule.Round round) {
    return round.jobs().stream().map(WorkloadJob::template).collect(Collectors.toSet());
  }
}
