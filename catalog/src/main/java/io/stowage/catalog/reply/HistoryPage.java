package io.stowage.catalog.reply;

import java.util.List;
import java.util.Optional;

/**
 * Some entries of the history, by name and then oldest first.
 *
 * @param last where the next page goes on, if there may be one
 */
public record HistoryPage(List<HistoryEntry> entries, Optional<HistoryEntry> last) {}
