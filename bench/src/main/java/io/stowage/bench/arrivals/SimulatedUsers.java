package io.stowage.bench.arrivals;

import io.stowage.bench.systems.StowageSystemUnderTest;
import java.net.URI;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The database users who submit a night's jobs. Each has its own connections, and they start at
 * different coordinators.
 */
record SimulatedUsers(List<StowageSystemUnderTest> users) implements AutoCloseable {

  /** Creates users who may read every table. Those of an earlier night get new passwords. */
  static SimulatedUsers create(
      StowageSystemUnderTest admin, List<URI> coordinators, int count, String planner)
      throws SQLException {
    Set<String> known =
        admin.query("SELECT name FROM system.users").values().stream()
            .map(row -> String.valueOf(row.getFirst()))
            .collect(Collectors.toSet());
    List<StowageSystemUnderTest> users = new ArrayList<>();
    List<URI> urls = new ArrayList<>(coordinators);
    for (int i = 0; i < count; i++) {
      String name = "analyst_" + i;
      String password = UUID.randomUUID().toString();
      admin.submit(
          "%s USER %s PASSWORD '%s'"
              .formatted(known.contains(name) ? "ALTER" : "CREATE", name, password));
      admin.submit("GRANT SELECT ON ALL TABLES TO " + name);
      Collections.rotate(urls, 1);
      users.add(
          new StowageSystemUnderTest(
              urls.stream().map(url -> as(name, password, url)).toList(), planner));
    }
    return new SimulatedUsers(users);
  }

  private static URI as(String name, String password, URI url) {
    String address = url.getRawAuthority().replaceFirst(".*@", "");
    return URI.create(
        "%s://%s:%s@%s%s".formatted(url.getScheme(), name, password, address, url.getRawPath()));
  }

  @Override
  public void close() throws SQLException {
    for (StowageSystemUnderTest user : users) {
      user.close();
    }
  }
}
