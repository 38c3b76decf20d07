/** A coordinator's HTTP server: connections, TLS, and the limits on requests. */
@NullMarked
package io.stowage.gateway.http;

import org.jspecify.annotations.NullMarked;
