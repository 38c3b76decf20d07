package io.stowage.coordinator.work;

import io.stowage.catalog.job.Change;
import java.util.Optional;

/** What an attempt has to show: a change to publish, rows for the client, both or neither. */
public record Harvest(Optional<Change> change, Answer answer) {
  static final Harvest NOTHING = new Harvest(Optional.empty(), Answer.NONE);

  static Harvest of(Change change) {
    return new Harvest(Optional.of(change), Answer.NONE);
  }

  static Harvest of(Answer answer) {
    return new Harvest(Optional.empty(), answer);
  }
}
