package io.stowage.sql.pgcatalog;

import java.util.Map;

/** The sessions of a coordinator, as one of them sees them. Clients know them by process ids. */
public interface SessionDirectory {
  /** For a session that has no connection, and knows of no others. */
  SessionDirectory NONE =
      new SessionDirectory() {
        @Override
        public int ownProcessId() {
          return 0;
        }

        @Override
        public Map<Integer, String> users() {
          return Map.of();
        }

        @Override
        public boolean signal(int processId, boolean terminate) {
          return false;
        }
      };

  int ownProcessId();

  /** The users of the sessions. */
  Map<Integer, String> users();

  /**
   * Cancels a session's statement, or ends its connection. Returns false if there is no such
   * session.
   */
  boolean signal(int processId, boolean terminate);
}
