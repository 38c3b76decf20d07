/** The port that clients connect to, and the life of each connection. */
@NullMarked
package io.stowage.gateway.server;

import org.jspecify.annotations.NullMarked;
