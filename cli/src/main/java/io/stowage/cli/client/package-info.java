/** Connects to a cluster as an ordinary PostgreSQL client. */
@NullMarked
package io.stowage.cli.client;

import org.jspecify.annotations.NullMarked;
