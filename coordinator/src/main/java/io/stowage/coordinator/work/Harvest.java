package io.stowage.coordinator.work;

import io.stowage.catalog.job.Change;
import java.util.Optional;

/**
 * The result of a successful attempt: a change to publish, rows for the client, both or neither.
 */
public record Harvest(Optional<Change> change, Answer answer) {
  static final Harvest NOTHING = new Harvest(Optional.empty(), Answer.NONE);

  static Harvest of(Change change) {
    return new Harvest(Optional.of(change), Answer.NONE);
  }

  static Harvest of(Answer answer) {
    return new Harvest(Optional.empty(), answer);
  }
}
