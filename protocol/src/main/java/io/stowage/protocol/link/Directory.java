package io.stowage.protocol.link;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.Address;
import java.util.Optional;

/** Where workers listen. Lookups come with every call, and must be quick. */
@FunctionalInterface
public interface Directory {
  /** For messages that go where no worker is called. */
  Directory EMPTY = _ -> Optional.empty();

  /** Empty for a worker that is unknown, or known to be dead. */
  Optional<Address> addressOf(WorkerId worker);

  /**
   * Whether it was dead at the latest news, which may be a second old. It may have returned since.
   */
  default boolean isDeclaredDead(WorkerId worker) {
    return false;
  }
}
