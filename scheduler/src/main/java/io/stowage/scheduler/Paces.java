package io.stowage.scheduler;

import io.stowage.scheduler.Facts.Condition;

/**
 * Says how quick a worker's cores are for this job, where 1 is a typical, idle worker's. Speeds and
 * queues are measured with noise, and among many workers some would always seem worth a move. So
 * all that are near the mean count as equal. The others count as the slowest that they may be,
 * since a task too many costs more than a task too few.
 */
final class Paces {
  /** Workers share their cores fairly among jobs, so a long queue slows a task only so much. */
  private static final double LONGEST_FELT_QUEUE = 8;

  private static final double QUEUE_THAT_HALVES = 4;
  private static final double NOISE = 1.5;

  private double sum;
  private int count;

  void add(Condition worker) {
    sum += measured(worker);
    count++;
  }

  void remove(Condition worker) {
    sum -= measured(worker);
    count--;
  }

  /** For a worker that has been added. */
  double of(Condition worker) {
    double own = measured(worker);
    double mean = mean();
    return own * NOISE < mean || own > mean * NOISE ? own / NOISE : mean;
  }

  double mean() {
    return sum / count;
  }

  private static double measured(Condition worker) {
    return worker.speed() / (1 + Math.min(worker.queue(), LONGEST_FELT_QUEUE) / QUEUE_THAT_HALVES);
  }
}
