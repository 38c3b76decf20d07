package io.stowage.cli.night;

import com.google.common.collect.Sets;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What a job needs to find when it runs, and what it does. {@link FootprintResolver} fills it. */
final class JobFootprint {
  /**
   * The objects that an unqualified name may mean, in the path's order, and the one that it must.
   */
  record NameLookup(List<String> candidates, String meant) {}

  /** The objects whose contents from before the job it uses. */
  final Set<String> reads = new TreeSet<>();

  /** Those of them that are more than the template of a LIKE, or the target of an edit. */
  final Set<String> queried = new TreeSet<>();

  /** Those that it clones, renames or converts, so that no filter leaves out any of their rows. */
  final Set<String> takenWhole = new TreeSet<>();

  /** The objects whose columns it gives to a new one. */
  final Set<String> templates = new TreeSet<>();

  /** Those that a view which it creates goes on to read, under whatever name. */
  final Set<String> followed = new TreeSet<>();

  /** Its statements, with their names resolved. */
  final List<SqlStatement> statements = new ArrayList<>();

  /** The names that must exist. */
  final Set<String> required = new TreeSet<>();

  /** The names that it gives to other objects, and that must therefore be free. */
  final Set<String> vacant = new TreeSet<>();

  final Map<String, WriteEffect> writes = new TreeMap<>();

  /** For each name that it creates or frees, whether that exists afterwards. */
  final Map<String, Boolean> leaves = new HashMap<>();

  /** What it drops, and whether with CASCADE. */
  final Map<String, Boolean> drops = new TreeMap<>();

  /** The new name of each object that it renames without reading it. */
  final Map<String, String> renames = new TreeMap<>();

  /** By the position of its statement, what it creates without OR REPLACE. */
  final Map<Integer, String> creates = new TreeMap<>();

  final Set<String> refreshes = new TreeSet<>();

  final List<NameLookup> lookups = new ArrayList<>();

  void takeWhole(Collection<String> names) {
    reads.addAll(names);
    queried.addAll(names);
    takenWhole.addAll(names);
  }

  WriteEffect effectOn(String name) {
    return writes.getOrDefault(name, WriteEffect.NONE);
  }

  Set<String> names() {
    return Sets.union(Sets.union(reads, required), writes.keySet());
  }
}
