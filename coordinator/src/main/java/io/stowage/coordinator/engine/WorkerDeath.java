package io.stowage.coordinator.engine;

import io.stowage.model.table.WorkerId;
import java.util.Optional;

/** The process of a worker that seemed to die, as its heartbeats had named it. */
record WorkerDeath(WorkerId worker, Optional<Long> incarnation, long process) {}
