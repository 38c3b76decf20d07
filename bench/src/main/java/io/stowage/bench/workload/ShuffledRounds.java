package io.stowage.bench.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Repeats fixed jobs that read no other's output, in a new order in each round. */
public final class ShuffledRounds {
  private ShuffledRounds() {}

  /** The first {@code count} jobs. Each is named for the prefix, its round and its template. */
  public static List<WorkloadJob> of(List<WorkloadJob> round, String prefix, int count, long seed) {
    Random random = new Random(seed);
    List<WorkloadJob> order = new ArrayList<>(round);
    List<WorkloadJob> jobs = new ArrayList<>();
    for (int number = 0; jobs.size() < count; number++) {
      Collections.shuffle(order, random);
      for (WorkloadJob job : order) {
        jobs.add(job.named(prefix + number + "_" + job.template()));
      }
    }
    return List.copyOf(jobs.subList(0, count));
  }
}
