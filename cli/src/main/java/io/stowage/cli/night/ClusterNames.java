package io.stowage.cli.night;

import com.google.common.collect.Multimap;
import io.stowage.sql.statement.SqlStatement;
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
  /** The settings under which a job starts. */
  SessionContext contextOf(ScriptJob job) {
    var context = new SessionContext(user, searchPath, Map.of());
    for (SqlStatement setting : job.settings()) {
      context = context.after(setting);
    }
    return context;
  }
}
