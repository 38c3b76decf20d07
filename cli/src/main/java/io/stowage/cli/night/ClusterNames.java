package io.stowage.cli.night;

import com.google.common.collect.Multimap;
import java.util.Map;
import java.util.Set;

/**
 * What a night must know of the cluster to tell which objects its statements mean.
 *
 * @param searchPath that of a new session
 * @param viewInputs the tables and views that each of the cluster's views and functions reads
 * @param definitions a digest of the text of each
 * @param existing the tables, views, functions and schemas that the user can see
 */
public record ClusterNames(
    String user,
    String searchPath,
    Multimap<String, String> viewInputs,
    Map<String, String> definitions,
    Set<String> existing) {}
