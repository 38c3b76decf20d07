/** PostgreSQL's rules for types, operators and functions. Every cast in a plan is decided here. */
@NullMarked
package io.stowage.sql.typing;

import org.jspecify.annotations.NullMarked;
