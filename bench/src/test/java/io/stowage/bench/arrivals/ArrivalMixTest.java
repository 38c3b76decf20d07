package io.stowage.bench.arrivals;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.stowage.bench.arrivals.ArrivalTimetable.Arrival;
import io.stowage.bench.reference.TableChecksum;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ArrivalMixTest {
  @Test
  void theFullTargetHasItsSetsItsRateAndItsUsers() {
    ArrivalMix mix = ArrivalMix.target(1000, 1);

    assertThat(mix.sets().stream().collect(groupingBy(FreightTableSet::scale, counting())))
        .isEqualTo(Map.of(5.0, 30L, 100.0, 3L, 3300.0, 1L));
    assertThat(mix.distinctSets())
        .extracting(FreightTableSet::seed)
        .hasSize(3 + 3 + 1)
        .doesNotHaveDuplicates();
    assertThat(mix.jobs() * 3600 / mix.seconds()).isEqualTo(100_000);
    assertThat(mix.users()).isEqualTo(3000);
    assertThat(mix.sets().getLast().tables()).isNotEmpty();
  }

  @Test
  void theAnswersOfASetServeOnlyThoseWithItsRowsAndJobs() {
    ArrivalMix mix = ArrivalMix.target(200, 1);

    assertThat(mix.with(mix.sets().getFirst().answeredBy("DuckDB", List.of())).sets())
        .filteredOn(set -> set.reference().equals("DuckDB"))
        .extracting(FreightTableSet::schema)
        .containsExactly("freight_small_1", "freight_small_4");
  }

  @Test
  void aSmallerClusterGetsFewerSetsAndThenSmallerOnes() {
    ArrivalMix mix = ArrivalMix.target(50, 1);

    assertThat(mix.sets())
        .extracting(FreightTableSet::size, FreightTableSet::scale)
        .containsExactly(
            tuple("small", 3.75),
            tuple("small", 3.75),
            tuple("medium", 15.0),
            tuple("large", 165.0));
    assertThat(mix.jobs()).isEqualTo(1250);
    assertThat(mix.users()).isEqualTo(150);
  }

  @Test
  void theTimetableHasTheSharesOfTheMixAndPutsInputsFirst() {
    List<Arrival> timetable = ArrivalTimetable.of(answered(260), "night_", 1000, 60, 100);

    assertThat(timetable.stream().collect(groupingBy(it -> it.set().size(), counting())))
        .isEqualTo(Map.of("small", 900L, "medium", 90L, "large", 10L));
    Map<String, Long> bySet =
        timetable.stream().collect(groupingBy(it -> it.set().schema(), counting()));
    assertThat(bySet.get("freight_small_1")).isGreaterThan(300);
    assertThat(bySet.get("freight_small_8")).isLessThan(50);
    assertThat(timetable.stream().map(Arrival::second).toList()).isSorted();
    Set<String> earlier = new HashSet<>();
    for (Arrival arrival : timetable) {
      assertThat(earlier.containsAll(arrival.job().inputs())).as(arrival.output()).isTrue();
      assertThat(earlier.add(arrival.job().name())).as(arrival.output()).isTrue();
    }
  }

  @Test
  void theFileKeepsTheMixWithItsAnswers(@TempDir Path folder) throws IOException {
    ArrivalMix mix = answered(10);

    mix.write(folder.resolve("answers.json"));

    assertThat(ArrivalMix.read(folder.resolve("answers.json"))).isEqualTo(mix);
  }

  private static ArrivalMix answered(double machines) {
    ArrivalMix mix = ArrivalMix.target(machines, 1);
    for (FreightTableSet set : mix.sets()) {
      List<TableChecksum> answers =
          LongStream.range(0, set.distinctJobs())
              .mapToObj(rows -> new TableChecksum(List.of(), rows, BigInteger.ONE, List.of()))
              .toList();
      mix = mix.with(set.answeredBy("DuckDB", answers));
    }
    return mix;
  }
}
