package io.stowage.bench.arrivals;

import io.stowage.bench.reference.TableChecksum;
import io.stowage.bench.workload.WorkloadJob;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/**
 * Decides when each job of a night arrives, and from whom. Arrival times are independent of each
 * other, so they come in bursts, and some users submit far more jobs than others.
 */
final class ArrivalTimetable {
  /**
   * A job of the night.
   *
   * @param second from the start of the night
   * @param user a number from 0
   */
  record Arrival(
      double second, int user, FreightTableSet set, WorkloadJob job, TableChecksum expected) {
    /** The table that it writes, with its schema. */
    String output() {
      return set.qualified(job.name());
    }
  }

  private ArrivalTimetable() {}

  /**
   * The jobs in the order of their arrival. Each set gets its share of them, to the nearest job,
   * and no job arrives before one whose output it reads.
   */
  static List<Arrival> of(ArrivalMix mix, String prefix, int jobs, int seconds, int users) {
    record Placed(double position, Arrival arrival) {}
    Random random = new Random(mix.seed());
    List<Placed> placed = new ArrayList<>();
    double shareSoFar = 0;
    for (int number = 0; number < mix.sets().size(); number++) {
      FreightTableSet set = mix.sets().get(number);
      shareSoFar += set.share();
      int count = (int) Math.round(shareSoFar * jobs) - placed.size();
      List<WorkloadJob> own = set.jobs(prefix + number + "_", count);
      double[] positions = random.doubles(count).sorted().toArray();
      for (int i = 0; i < count; i++) {
        int user = (int) (Math.pow(random.nextDouble(), 2) * users);
        placed.add(
            new Placed(
                positions[i],
                new Arrival(positions[i] * seconds, user, set, own.get(i), set.answer(i))));
      }
    }
    // By position and not by second, so that the sets are mixed also if all jobs arrive at once.
    return placed.stream()
        .sorted(Comparator.comparingDouble(Placed::position))
        .map(Placed::arrival)
        .toList();
  }
}
