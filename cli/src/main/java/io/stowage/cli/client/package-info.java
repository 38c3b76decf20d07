/** Reaching a cluster as any PostgreSQL client does. */
@NullMarked
package io.stowage.cli.client;

import org.jspecify.annotations.NullMarked;
