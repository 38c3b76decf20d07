/** Statements as parsed, before any table is looked up. */
@NullMarked
package io.stowage.sql.statement;

import org.jspecify.annotations.NullMarked;
