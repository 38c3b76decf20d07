package io.stowage.gateway.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.session.ClientSession;
import io.stowage.model.access.LoginAccount;
import io.stowage.model.access.ScramVerifier;
import io.stowage.model.access.UserIdentity;
import io.stowage.sql.lexer.PasswordHashing;
import org.junit.jupiter.api.Test;

class SessionRegistryTest {
  private static final ScramVerifier PASSWORD = PasswordHashing.verifier("x");
  private static final LoginAccount ADMIN = new LoginAccount(UserIdentity.ADMIN, PASSWORD, true, 0);

  @Test
  void sessionsThatOutliveTheirClientsHaveALimitOfTheirOwn() {
    try (GatewayWithFakeBackend backend = new GatewayWithFakeBackend(ConnectionLimits.DEFAULT)) {
      ClientSession session = new ClientSession(UserIdentity.ADMIN, backend);
      SessionRegistry sessions = new SessionRegistry(2);
      long first = sessions.add(session, ADMIN);
      long second = sessions.add(session, ADMIN);
      assertThatThrownBy(() -> sessions.add(session, ADMIN))
          .hasMessageContaining("most connections");

      sessions.disconnect(first);
      sessions.add(session, ADMIN);
      sessions.disconnect(second);
      assertThatThrownBy(() -> sessions.add(session, ADMIN))
          .hasMessageContaining("most connections");
      sessions.remove(first);
      sessions.add(session, ADMIN);
    }
  }

  @Test
  void aUserHasALimitAndTheLastPlacesAreForSuperusers() {
    try (GatewayWithFakeBackend backend = new GatewayWithFakeBackend(ConnectionLimits.DEFAULT)) {
      ClientSession session = new ClientSession(UserIdentity.ADMIN, backend);
      SessionRegistry sessions = new SessionRegistry(100);
      LoginAccount ann = new LoginAccount(new UserIdentity("ann", 1), PASSWORD, false, 1);
      LoginAccount bob = new LoginAccount(new UserIdentity("bob", 2), PASSWORD, false, 500);
      long first = sessions.add(session, ann);
      assertThatThrownBy(() -> sessions.add(session, ann)).hasMessageContaining("max_sessions");
      sessions.disconnect(first);
      assertThatThrownBy(() -> sessions.add(session, ann)).hasMessageContaining("max_sessions");
      sessions.remove(first);
      sessions.add(session, ann);

      for (int i = 0; i < 98; i++) {
        sessions.add(session, bob);
      }
      assertThatThrownBy(() -> sessions.add(session, bob)).hasMessageContaining("most connections");
      sessions.add(session, ADMIN);
    }
  }
}
