/**
 * Maintenance operations that take the cluster some time: cordoning or draining workers, and
 * rotating certificates.
 */
@NullMarked
package io.stowage.cli.maintenance;

import org.jspecify.annotations.NullMarked;
