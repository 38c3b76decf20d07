/** PostgreSQL's names for our types, and the binary forms of their values. */
@NullMarked
package io.stowage.gateway.type;

import org.jspecify.annotations.NullMarked;
