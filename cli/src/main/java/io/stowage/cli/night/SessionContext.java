package io.stowage.cli.night;

import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.statement.SqlStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The settings that give a statement's words their meaning.
 *
 * @param firstPath the search path of a new session
 * @param values what the file has set so far
 */
record SessionContext(String login, String firstPath, Map<String, String> values) {
  private static final String SEARCH_PATH = "search_path";
  private static final String ROLE = "role";

  /** All that the jobs may set. */
  static List<String> rolesOf(List<ScriptJob> jobs) {
    return jobs.stream()
        .flatMap(job -> Stream.concat(job.settings().stream(), job.statements().stream()))
        .flatMap(it -> new SessionContext("", "", Map.of()).after(it).role().stream())
        .distinct()
        .toList();
  }

  SessionContext after(SqlStatement statement) {
    Map<String, String> next = new HashMap<>(values);
    if (statement instanceof SqlStatement.SetSetting set) {
      next.put(set.name(), set.value());
    } else if (statement instanceof SqlStatement.ResetSetting reset) {
      // RESET ALL leaves the role.
      reset.name().ifPresentOrElse(next::remove, () -> next.keySet().retainAll(List.of(ROLE)));
    }
    return new SessionContext(login, firstPath, next);
  }

  /** Empty if the statement runs as the login. */
  Optional<String> role() {
    return Optional.ofNullable(values.get(ROLE))
        .filter(role -> !role.equals("none") && !role.equals(login));
  }

  /** Those of the search path, in which {@code "$user"} is the current role. */
  List<String> schemas() {
    return ObjectNames.withOwnSchema(path(), role().orElse(login));
  }

  private List<String> path() {
    return ObjectNames.schemasOfPath(values.getOrDefault(SEARCH_PATH, firstPath));
  }

  /** Its end is {@link #digestOfRole}. */
  String digest() {
    Map<String, String> others = new TreeMap<>(values);
    others.keySet().removeIf(name -> !name.equals("timezone") && !name.contains("."));
    others.remove("timezone", "UTC");
    return Long.toHexString(InputListing.hashOf(path() + " " + others)) + digestOfRole();
  }

  String digestOfRole() {
    return role().map(role -> "-" + Long.toHexString(InputListing.hashOf(role))).orElse("");
  }
}
