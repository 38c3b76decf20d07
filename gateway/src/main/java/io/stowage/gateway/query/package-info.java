/** The requests of an authenticated client: simple queries, extended queries and COPY. */
@NullMarked
package io.stowage.gateway.query;

import org.jspecify.annotations.NullMarked;
