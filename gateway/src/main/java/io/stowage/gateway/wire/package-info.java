/** The messages of PostgreSQL's protocol, version 3.0, on a socket. */
@NullMarked
package io.stowage.gateway.wire;

import org.jspecify.annotations.NullMarked;
