package io.stowage.cli.night;

import com.google.common.collect.Multimap;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.statement.SqlStatement;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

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
  private static final String SEARCH_PATH = "search_path";

  /** The path under which a job starts. */
  String searchPathOf(ScriptJob job) {
    String path = searchPath;
    for (SqlStatement setting : job.settings()) {
      path = searchPathAfter(setting, path);
    }
    return path;
  }

  String searchPathAfter(SqlStatement statement, String path) {
    return switch (statement) {
      case SqlStatement.SetSetting set when set.name().equals(SEARCH_PATH) -> set.value();
      case SqlStatement.ResetSetting reset
          when reset.name().orElse(SEARCH_PATH).equals(SEARCH_PATH) ->
          searchPath;
      default -> path;
    };
  }

  /** A digest of the settings that give a job's words their meaning. */
  String contextOf(ScriptJob job) {
    Map<String, String> values = new TreeMap<>();
    for (SqlStatement setting : job.settings()) {
      if (setting instanceof SqlStatement.SetSetting set) {
        values.put(set.name(), set.value());
      } else if (setting instanceof SqlStatement.ResetSetting reset) {
        reset.name().ifPresentOrElse(values::remove, values::clear);
      }
    }
    values.keySet().removeIf(name -> !name.equals("timezone") && !name.contains("."));
    values.remove("timezone", "UTC");
    return Long.toHexString(
        InputListing.hashOf(ObjectNames.schemasOfPath(searchPathOf(job)) + " " + values));
  }
}
