package io.stowage.catalog.reply;

import java.util.Map;

/**
 * One moment of the history. A commit's entries all lie on one side of it.
 *
 * @param versions by name. A table is missing if it came later, or if that version is not kept.
 */
public record VersionsAsOf(long serial, Map<String, Long> versions) {}
