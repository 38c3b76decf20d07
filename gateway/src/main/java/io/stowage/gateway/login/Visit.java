package io.stowage.gateway.login;

import io.stowage.model.access.Account;
import java.util.Map;

/** The outcome of a connection's startup: either a login or a request to cancel a statement. */
public sealed interface Visit {
  /** An authenticated user, and the settings that the client asked for. */
  record Login(Account account, Map<String, String> settings) implements Visit {}

  /** A request to cancel what the connection with this key is running. */
  record Cancel(long key) implements Visit {}
}
