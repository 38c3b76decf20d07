package io.stowage.gateway.login;

import io.stowage.model.access.Account;
import java.util.Map;

/** What a new connection turned out to be for. */
public sealed interface Visit {
  /** A user who has proved to be one, and the settings that the client asked for. */
  record Login(Account account, Map<String, String> settings) implements Visit {}

  /** A request to cancel what the connection with this key is running. */
  record Cancel(long key) implements Visit {}
}
