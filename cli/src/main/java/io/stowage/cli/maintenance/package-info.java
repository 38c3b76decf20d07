/**
 * Maintenance operations that take the cluster some time: draining a worker, and rotating
 * certificates.
 */
@NullMarked
package io.stowage.cli.maintenance;

import org.jspecify.annotations.NullMarked;
