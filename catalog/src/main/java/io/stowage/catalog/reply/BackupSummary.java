package io.stowage.catalog.reply;

import java.util.Optional;

/**
 * A backup that the catalog knows of.
 *
 * @param name empty for the one that the next takes the place of; a URL for a copy of the cluster
 * @param keepsFiles whether workers keep the files of its tables
 */
public record BackupSummary(Optional<String> name, long takenAt, boolean keepsFiles) {}
