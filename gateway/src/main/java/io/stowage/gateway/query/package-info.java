/** What a client that has logged in can ask: simple and extended queries, and COPY. */
@NullMarked
package io.stowage.gateway.query;

import org.jspecify.annotations.NullMarked;
