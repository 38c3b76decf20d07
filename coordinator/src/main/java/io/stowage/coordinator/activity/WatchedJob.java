package io.stowage.coordinator.activity;

import io.stowage.coordinator.progress.PlanReport;
import io.stowage.protocol.link.CoordinatorActivityApi.JobActivity;
import java.util.Optional;
import java.util.OptionalLong;

/** An unfinished job, as other threads see it. */
public interface WatchedJob {
  /** Empty until the catalog has recorded the job. */
  OptionalLong id();

  /** Its figures so far. It must have an id. */
  JobActivity activity();

  /** Whether it has nothing left to do but to send its rows. */
  boolean isDelivering();

  /** Empty until it has started to run a plan. */
  Optional<PlanReport> plan();

  /** Whether it reads tables that its user may read only through views. */
  boolean readsClosedTables();
}
