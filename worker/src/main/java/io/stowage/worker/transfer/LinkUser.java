package io.stowage.worker.transfer;

import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.stage.Stage;

/** Whom a transfer is for: a user, in a pool that has this share. */
public record LinkUser(String pool, long share, String user) {
  /** Copies that no job on this worker makes. They weigh as much as the largest pool. */
  public static final LinkUser REPAIR = new LinkUser("", 0, "");

  private static final LinkUser SYSTEM = new LinkUser("", 0, BuiltInUsers.SYSTEM);

  /** The system's own jobs get this many times less, as they do of the cores. */
  private static final double SYSTEM_HANDICAP = 16;

  public static LinkUser of(Stage stage) {
    String user = stage.tempQuota().user();
    return user.equals(SYSTEM.user)
        ? SYSTEM
        : new LinkUser(stage.scheduling().pool(), stage.scheduling().share(), user);
  }

  /** Is equal for the users of one pool. Repair and the system are each a pool of their own. */
  LinkUser poolKey() {
    return share == 0 ? this : new LinkUser(pool, share, "");
  }

  double poolWeight(long largestShare) {
    return share > 0 ? share : Math.max(1, largestShare) / (equals(SYSTEM) ? SYSTEM_HANDICAP : 1);
  }
}
