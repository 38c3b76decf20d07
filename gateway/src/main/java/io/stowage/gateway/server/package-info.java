/** Accepts clients' connections, and limits their number. */
@NullMarked
package io.stowage.gateway.server;

import org.jspecify.annotations.NullMarked;
