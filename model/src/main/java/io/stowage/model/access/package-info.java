/** Users, privileges and per-user limits, as SQL statements describe them. */
@NullMarked
package io.stowage.model.access;

import org.jspecify.annotations.NullMarked;
