package io.stowage.gateway.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.session.Session;
import io.stowage.model.access.Account;
import io.stowage.model.access.Principal;
import io.stowage.model.access.Verifier;
import io.stowage.sql.text.Passwords;
import org.junit.jupiter.api.Test;

class SessionsTest {
  private static final Verifier PASSWORD = Passwords.verifier("x");
  private static final Account ADMIN = new Account(Principal.ADMIN, PASSWORD, true, 0);

  @Test
  void sessionsThatOutliveTheirClientsHaveALimitOfTheirOwn() {
    try (Stagehand backend = new Stagehand(Limits.DEFAULT)) {
      Session session = new Session(Principal.ADMIN, backend);
      Sessions sessions = new Sessions(2);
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
    try (Stagehand backend = new Stagehand(Limits.DEFAULT)) {
      Session session = new Session(Principal.ADMIN, backend);
      Sessions sessions = new Sessions(100);
      Account ann = new Account(new Principal("ann", 1), PASSWORD, false, 1);
      Account bob = new Account(new Principal("bob", 2), PASSWORD, false, 500);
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
