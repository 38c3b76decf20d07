/** Serves the web console's files, and routes the other HTTP requests. */
@NullMarked
package io.stowage.gateway.console;

import org.jspecify.annotations.NullMarked;
