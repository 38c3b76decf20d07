package io.stowage.gateway.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.session.Session;
import io.stowage.model.access.Principal;
import org.junit.jupiter.api.Test;

class SessionsTest {
  @Test
  void sessionsThatOutliveTheirClientsHaveALimitOfTheirOwn() {
    try (Stagehand backend = new Stagehand(Limits.DEFAULT)) {
      Session session = new Session(Principal.ADMIN, backend);
      Sessions sessions = new Sessions(2);
      long first = sessions.add(session);
      long second = sessions.add(session);
      assertThatThrownBy(() -> sessions.add(session)).hasMessageContaining("most connections");

      sessions.disconnect(first);
      sessions.add(session);
      sessions.disconnect(second);
      assertThatThrownBy(() -> sessions.add(session)).hasMessageContaining("most connections");
      sessions.remove(first);
      sessions.add(session);
    }
  }
}
