package io.stowage.catalog.server;

import java.util.Optional;
import java.util.OptionalLong;

/**
 * Notices a member that could serve no request as the leader, although its heartbeats would keep
 * the followers from electing another. It counts rounds and not time, so that a pause of the whole
 * process proves nothing.
 */
final class LeaderFitnessCheck {
  static final int ROUNDS = 25;

  private int uncalled;
  private int stalled;
  private OptionalLong lastUnsynced = OptionalLong.empty();

  /** Takes one round's facts. Returns a reason each time that one has lasted for many rounds. */
  Optional<String> observe(boolean calledByAnotherMember, OptionalLong firstUnsyncedEntry) {
    uncalled = calledByAnotherMember ? 0 : uncalled + 1;
    stalled =
        firstUnsyncedEntry.isPresent() && firstUnsyncedEntry.equals(lastUnsynced) ? stalled + 1 : 0;
    lastUnsynced = firstUnsyncedEntry;
    if (stalled > 0 && stalled % ROUNDS == 0) {
      return Optional.of("its disk does not finish a write");
    }
    return uncalled > 0 && uncalled % ROUNDS == 0
        ? Optional.of("no other member can call it")
        : Optional.empty();
  }
}
