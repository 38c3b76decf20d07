package io.stowage.optimizer;

import io.stowage.model.layout.Scheme;
import io.stowage.model.type.Measure;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a running job has learned.
 *
 * @param measured the size of each held output that is finished
 * @param unbroadcastable those that the byte bound or the workers' memory forbids to broadcast
 * @param bounds the scheme chosen, from a sample, in place of the job's open one
 */
public record Progress(
    Map<Integer, Measure> measured, Set<Integer> unbroadcastable, Optional<Scheme> bounds) {
  public static final Progress NONE = new Progress(Map.of(), Set.of(), Optional.empty());

  public Progress {
    measured = Map.copyOf(measured);
    unbroadcastable = Set.copyOf(unbroadcastable);
  }
}
