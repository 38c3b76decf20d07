/**
 * The tables and functions of pg_catalog and information_schema, which clients read to find their
 * way.
 */
@NullMarked
package io.stowage.sql.pgcatalog;

import org.jspecify.annotations.NullMarked;
