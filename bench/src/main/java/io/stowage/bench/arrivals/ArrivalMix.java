package io.stowage.bench.arrivals;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * The tables and the traffic of a night, with the right answers as far as they are known. This is
 * the file that {@code bench references} writes and {@code bench arrivals} reads.
 *
 * @param jobs how many arrive, within {@code seconds} and from {@code users}, unless the command
 *     line says otherwise
 */
record ArrivalMix(long seed, int jobs, int seconds, int users, List<FreightTableSet> sets) {
  private static final int TARGET_MACHINES = 1000;
  private static final int TARGET_JOBS_PER_HOUR = 100_000;
  private static final int TARGET_SECONDS = 900;
  private static final int TARGET_USERS = 3000;
  private static final List<SizeClass> TARGET_SIZES =
      List.of(
          new SizeClass("small", 0.90, 30, 5, 80),
          new SizeClass("medium", 0.09, 3, 100, 40),
          new SizeClass("large", 0.01, 1, 3300, 40));

  /**
   * The sets of a size take turns at so many seeds. Each seed needs its own references, but with
   * only one, a job that read the wrong schema would still be right.
   */
  private static final int SEEDS_PER_SIZE = 3;

  private static final int ONE_SET_JOBS = 9_000;
  private static final int ONE_SET_SECONDS = 3_600;
  private static final int ONE_SET_USERS = 300;

  private record SizeClass(String name, double share, int sets, double scale, int distinctJobs) {}

  /** An hour of jobs that all run on the same tables. */
  static ArrivalMix oneSet(double scale, long seed, int distinctJobs) {
    return new ArrivalMix(
        seed,
        ONE_SET_JOBS,
        ONE_SET_SECONDS,
        ONE_SET_USERS,
        List.of(FreightTableSet.unanswered("freight", "all", 1, scale, seed, distinctJobs)));
  }

  /**
   * The target's mix for so many machines. The rate, the users and the data of each size are in
   * proportion to the machines. A size first loses sets, and its last set then shrinks: 260
   * machines have 8 small sets at scale 4.88, one at 78 and one at 858.
   */
  static ArrivalMix target(double machines, long seed) {
    double fraction = machines / TARGET_MACHINES;
    Random seeds = new Random(seed);
    List<FreightTableSet> sets = new ArrayList<>();
    for (SizeClass size : TARGET_SIZES) {
      int count = atLeastOne(size.sets() * fraction);
      double scale =
          BigDecimal.valueOf(size.scale() * size.sets() * fraction / count)
              .round(new MathContext(3))
              .doubleValue();
      // By Zipf's law, the n-th set of a size gets 1/n of the jobs of the first.
      double weights = IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).sum();
      int[] turns = seeds.ints(SEEDS_PER_SIZE, 0, Integer.MAX_VALUE).toArray();
      for (int rank = 1; rank <= count; rank++) {
        sets.add(
            FreightTableSet.unanswered(
                "freight_%s_%d".formatted(size.name(), rank),
                size.name(),
                size.share() / rank / weights,
                scale,
                turns[rank % SEEDS_PER_SIZE],
                size.distinctJobs()));
      }
    }
    return new ArrivalMix(
        seed,
        atLeastOne(fraction * TARGET_JOBS_PER_HOUR * TARGET_SECONDS / 3600),
        TARGET_SECONDS,
        atLeastOne(fraction * TARGET_USERS),
        sets);
  }

  private static int atLeastOne(double count) {
    return Math.toIntExact(Math.max(1, Math.round(count)));
  }

  /** The first set of each kind. The others have the rows and the jobs of one of these. */
  List<FreightTableSet> distinctSets() {
    return sets.stream()
        .filter(set -> sets.stream().filter(set::isTwinOf).findFirst().orElseThrow().equals(set))
        .toList();
  }

  /** This mix with the answers of that set, which are its twins' too. */
  ArrivalMix with(FreightTableSet answered) {
    return new ArrivalMix(
        seed,
        jobs,
        seconds,
        users,
        sets.stream()
            .map(
                set ->
                    set.isTwinOf(answered)
                        ? set.answeredBy(answered.reference(), answered.checksums())
                        : set)
            .toList());
  }

  static ArrivalMix read(Path file) throws IOException {
    return new ObjectMapper().readValue(file.toFile(), ArrivalMix.class);
  }

  /** Replaces the file in one step, since it may hold the work of an hour. */
  void write(Path file) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    new ObjectMapper().writeValue(draft.toFile(), this);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
