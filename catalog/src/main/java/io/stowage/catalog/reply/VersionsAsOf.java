package io.stowage.catalog.reply;

import java.util.List;
import java.util.Map;

/**
 * One moment of the history. A commit's entries all lie on one side of it.
 *
 * @param versions by present name. An object is missing if it was created, undropped or defined
 *     anew later, and a table also if that version is not kept.
 * @param renamed those that got their names later
 * @param withOtherColumns the tables that have had a column renamed or dropped since
 */
public record VersionsAsOf(
    long serial, Map<String, Long> versions, List<String> renamed, List<String> withOtherColumns) {}
