package io.stowage.bench.faults.client;

import io.stowage.bench.faults.history.WriteEffect;
import io.stowage.bench.freight.FreightWorkload;
import io.stowage.bench.workload.WorkloadJob;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Rounds of the freight night, one job at a time. After a round its outputs are read once more and
 * dropped, but for one that is kept to the end.
 */
final class FreightJobClientStep implements FaultTestClientStep {
  private static final int JOBS_PER_ROUND = 40;

  private final FreightWorkload freight;
  private final String name;
  private final boolean naiveTwins;
  private final Deque<WorkloadJob> waiting = new ArrayDeque<>();
  private final List<String> published = new ArrayList<>();
  private int round;

  FreightJobClientStep(FreightWorkload freight, String name, boolean naiveTwins) {
    this.freight = freight;
    this.name = name;
    this.naiveTwins = naiveTwins;
  }

  @Override
  public void step(ReadBackClient analyst) throws IOException, InterruptedException {
    if (!waiting.isEmpty()) {
      run(waiting.removeFirst(), analyst);
    } else if (published.size() > 1) {
      String table = published.remove(analyst.random().nextInt(published.size()));
      analyst.client().export(table);
      analyst.drop(table);
    } else {
      published.clear();
      waiting.addAll(
          freight.jobs(name + round++ + "_", JOBS_PER_ROUND, analyst.random().nextLong()));
    }
  }

  private void run(WorkloadJob job, ReadBackClient analyst)
      throws IOException, InterruptedException {
    if (!published.containsAll(job.inputs())) {
      return;
    }
    Optional<String> key = analyst.create(job.name(), job.layout(), job.query(), job.ordered());
    if (key.isPresent()) {
      published.add(job.name());
      if (naiveTwins) {
        String twin = name + "twin";
        analyst.write(
            twin,
            new WriteEffect.NaiveTwin(key.get()),
            "CREATE OR REPLACE TABLE %s %s AS\n%s".formatted(twin, job.layout(), job.query()));
      }
    }
  }
}
