package io.stowage.protocol.link;

import io.stowage.model.stage.TaskCounters;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Optional;

/**
 * What one coordinator knows only in its memory, and tells the others for their system tables and
 * pools. The calls block, and throw a {@link StowageException} if they are not answered. They look
 * up no rights.
 */
public interface CoordinatorActivityApi {
  /** The figures so far of a job that is queued or running, as in {@code system.jobs}. */
  record JobActivity(
      long job,
      Optional<String> waitingFor,
      int percentDone,
      long queuedMs,
      long planningMs,
      long runningMs,
      TaskCounters counters,
      long naiveBytes,
      int retries) {}

  /**
   * Some files that are being copied from one worker to another.
   *
   * @param urgent whether the copy has the priority of a job
   */
  record RepairActivity(
      WorkerId source, WorkerId target, int files, long bytes, boolean urgent, long runningMs) {}

  /** Its unfinished jobs. */
  List<JobActivity> jobs();

  /** Its jobs that have nothing left to do but to send their rows. */
  List<Long> deliveringJobs();

  /** The jobs for which it may have a {@link #plan}. */
  List<Long> jobsWithPlans();

  /**
   * The plan of a running or recent job, as the JSON of EXPLAIN ANALYZE.
   *
   * @param readsAll whether the asker may read all tables. Nobody else gets a plan with tables that
   *     its user could read only through views.
   */
  Optional<String> plan(long job, boolean readsAll);

  /** The copies under way that it has asked for. */
  List<RepairActivity> repairs();
}
