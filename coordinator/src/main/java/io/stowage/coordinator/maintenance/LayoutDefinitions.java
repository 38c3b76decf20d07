package io.stowage.coordinator.maintenance;

import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.catalog.table.MetadataSize;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The second layouts and tables that one round of choosing looks at. No session is charged for
 * them, so they have a limit of their own. Beyond it the tables with the largest definitions are
 * left out, with all their layouts, which then stay as they are.
 */
final class LayoutDefinitions {
  private final long mostBytes;
  private final Map<String, List<SecondLayoutSummary>> layouts = new LinkedHashMap<>();
  private final Map<String, Table> tables = new HashMap<>();
  private final Map<String, Long> sizes = new HashMap<>();
  private final Set<String> leftOut = new HashSet<>();
  private long bytes;
  private long diskOfUsersLayouts;

  LayoutDefinitions(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  void add(SecondLayoutSummary summary) {
    diskOfUsersLayouts += summary.layout().automatic() ? 0 : summary.bytes();
    if (!leftOut.contains(summary.table())) {
      layouts.computeIfAbsent(summary.table(), _ -> new ArrayList<>()).add(summary);
      count(summary.table(), MetadataSize.of(summary));
    }
  }

  void add(Table table) {
    if (!leftOut.contains(table.name())) {
      tables.put(table.name(), table);
      count(table.name(), MetadataSize.of(table));
    }
  }

  List<SecondLayoutSummary> layouts() {
    return layouts.values().stream().flatMap(List::stream).toList();
  }

  TableLookup tables() {
    return TableLookup.of(List.copyOf(tables.values()));
  }

  /**
   * The size of one replica of the layouts that users have added, with those that were left out.
   */
  long diskOfUsersLayouts() {
    return diskOfUsersLayouts;
  }

  private void count(String table, long more) {
    sizes.merge(table, more, Long::sum);
    bytes += more;
    while (bytes > mostBytes) {
      String largest = Collections.max(sizes.entrySet(), Map.Entry.comparingByValue()).getKey();
      bytes -= Objects.requireNonNull(sizes.remove(largest));
      layouts.remove(largest);
      tables.remove(largest);
      leftOut.add(largest);
    }
  }
}
