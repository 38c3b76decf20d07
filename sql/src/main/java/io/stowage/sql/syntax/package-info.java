/** The syntax tree of a query: immutable, and with a token in every node for errors to point at. */
@NullMarked
package io.stowage.sql.syntax;

import org.jspecify.annotations.NullMarked;
