/**
 * The entry point of the SQL front end. It binds a parsed statement to the tables of one catalog
 * state, and returns a normalized logical plan.
 */
@NullMarked
package io.stowage.sql.bind;

import org.jspecify.annotations.NullMarked;
