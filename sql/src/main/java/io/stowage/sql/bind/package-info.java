/** Statements bound to the tables of one catalog state. */
@NullMarked
package io.stowage.sql.bind;

import org.jspecify.annotations.NullMarked;
