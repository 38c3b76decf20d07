package io.stowage.catalog.reply;

import io.stowage.model.table.TableManifest;

/**
 * Two versions of a table, each with only the files that the other lacks or has with another
 * deletion vector. All other rows are the same in both. After a compaction, some of these are too.
 *
 * @param inOneLineage whether a file that both have can only have lost rows
 */
public record VersionDifference(TableManifest before, TableManifest after, boolean inOneLineage) {}
