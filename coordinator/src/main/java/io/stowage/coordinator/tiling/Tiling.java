package io.stowage.coordinator.tiling;

import io.stowage.model.plan.PhysicalPlan;
import java.util.List;

/** A stage's slots, or what stands in their way. */
public sealed interface Tiling {
  /**
   * In the order of the stage's output. Each slot prefers first the worker that it was seated on.
   */
  record Tiled(List<Slot> slots) implements Tiling {}

  /** Some partition of this input is not where the rest of its task's rows are. */
  record Apart(PhysicalPlan input) implements Tiling {}

  /** A replicated table has no copy on any worker that could run some task. */
  record Unreplicated(String table) implements Tiling {}
}
