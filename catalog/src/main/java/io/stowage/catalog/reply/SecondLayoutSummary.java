package io.stowage.catalog.reply;

import io.stowage.model.table.Field;
import io.stowage.model.table.SecondLayout;
import java.util.List;

/**
 * A row of {@code system.layouts}.
 *
 * @param fields the definitions of the fields that the layout stores, in its own order
 * @param bytes the size of one replica of its files
 * @param minCopies the fewest live machines that hold any one of its files. At zero, no job reads
 *     the layout.
 */
public record SecondLayoutSummary(
    String table, List<Field> fields, SecondLayout layout, long bytes, int minCopies) {}
