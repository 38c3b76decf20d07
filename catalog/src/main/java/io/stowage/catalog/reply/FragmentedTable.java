package io.stowage.catalog.reply;

import java.util.Optional;

/**
 * A table, or one of its second layouts, that a minor compaction would improve.
 *
 * @param mergeableFiles how many files that compaction would replace
 */
public record FragmentedTable(String table, Optional<String> secondLayout, int mergeableFiles) {}
