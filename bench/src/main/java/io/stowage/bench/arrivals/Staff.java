package io.stowage.bench.arrivals;

import io.stowage.bench.systems.StowageOverJdbc;
import java.net.URI;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The users of a night, each with connections of their own, which start at different coordinators.
 */
record Staff(List<StowageOverJdbc> users) implements AutoCloseable {
  static Staff hire(StowageOverJdbc admin, List<URI> coordinators, int count) throws SQLException {
    List<StowageOverJdbc> users = new ArrayList<>();
    List<URI> urls = new ArrayList<>(coordinators);
    for (int i = 0; i < count; i++) {
      Collections.rotate(urls, 1);
      users.add(new StowageOverJdbc(urls, "aware"));
    }
    return new Staff(users);
  }

  @Override
  public void close() throws SQLException {
    for (StowageOverJdbc user : users) {
      user.close();
    }
  }
}
