package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.statement.SqlStatement;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What a night must know of the cluster to tell which objects its statements mean.
 *
 * @param searchPath that of a new session
 * @param viewInputs the tables and views that each of the cluster's views and functions reads
 * @param views those of them that are not materialized
 * @param textsOfFileViews the queries of the views that may read files, by name
 */
public record ClusterNames(
    String user,
    String searchPath,
    Multimap<String, String> viewInputs,
    Set<String> views,
    Map<String, String> textsOfFileViews) {
  static ClusterNames readOn(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      Multimap<String, String> inputs = ArrayListMultimap.create();
      try (ResultSet rows =
          statement.executeQuery("SELECT view_name, input FROM system.view_inputs")) {
        while (rows.next()) {
          inputs.put(rows.getString(1), rows.getString(2));
        }
      }
      Set<String> views = new HashSet<>();
      try (ResultSet rows = statement.executeQuery("SELECT name FROM system.views")) {
        while (rows.next()) {
          views.add(rows.getString(1));
        }
      }
      try (ResultSet rows =
          statement.executeQuery(
              "SELECT nspname, proname FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace")) {
        while (rows.next()) {
          views.add(
              ObjectNames.of(rows.getString(1), rows.getString(2) + ObjectNames.FUNCTION_MARK));
        }
      }
      Map<String, String> texts = new HashMap<>();
      try (ResultSet rows =
          statement.executeQuery(
"""
SELECT nspname, relname, pg_get_viewdef(c.oid)
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('v', 'm') AND strpos(pg_get_viewdef(c.oid), 'read_') > 0""")) {
        while (rows.next()) {
          texts.put(ObjectNames.of(rows.getString(1), rows.getString(2)), rows.getString(3));
        }
      }
      try (ResultSet path = statement.executeQuery("SHOW search_path")) {
        path.next();
        return new ClusterNames(
            connection.getMetaData().getUserName(), path.getString(1), inputs, views, texts);
      }
    }
  }

  /** Adds what the user sees in another role. */
  ClusterNames with(ClusterNames other) {
    Multimap<String, String> inputs = LinkedHashMultimap.create(viewInputs);
    inputs.putAll(other.viewInputs);
    Map<String, String> texts = new HashMap<>(textsOfFileViews);
    texts.putAll(other.textsOfFileViews);
    return new ClusterNames(
        user, searchPath, inputs, Set.copyOf(Sets.union(views, other.views)), texts);
  }

  /** The settings under which a job starts. */
  SessionContext contextOf(ScriptJob job) {
    var context = new SessionContext(user, searchPath, Map.of());
    for (SqlStatement setting : job.settings()) {
      context = context.after(setting);
    }
    return context;
  }
}
