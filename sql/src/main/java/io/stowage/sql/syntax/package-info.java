/** Calcite's parser, fed so that it reads a query as PostgreSQL would. */
@NullMarked
package io.stowage.sql.syntax;

import org.jspecify.annotations.NullMarked;
