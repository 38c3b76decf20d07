package io.stowage.catalog.reply;

import java.util.List;

/**
 * A row of {@code system.partitions}.
 *
 * @param machines the live ones that hold any of its files
 */
public record PartitionSummary(int index, long rows, long bytes, List<String> machines) {}
