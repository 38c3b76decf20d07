package io.stowage.catalog.reply;

import io.stowage.model.table.TableManifest;
import java.util.Optional;

/**
 * A table with some of its files. {@code ManifestReader} puts pages together.
 *
 * @param next empty on the last page
 * @param holdersDigest as in {@link UnlistedFiles}, when this page was made
 */
public record ManifestPage(
    TableManifest manifest, Optional<ManifestPosition> next, long holdersDigest) {}
