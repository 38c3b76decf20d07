package io.stowage.gateway.login;

import io.stowage.model.access.LoginAccount;
import java.util.Map;

/** The outcome of a connection's startup: either a login or a request to cancel a statement. */
public sealed interface StartupOutcome {
  /** An authenticated user, and the settings that the client asked for. */
  record Login(LoginAccount account, Map<String, String> settings) implements StartupOutcome {}

  /** A request to cancel what the connection with this key is running. */
  record Cancel(long key) implements StartupOutcome {}
}
