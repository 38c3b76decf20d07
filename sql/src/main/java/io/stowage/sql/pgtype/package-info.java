/**
 * Types as PostgreSQL's clients know them: by OID, and with arrays and the types of the catalogs.
 */
@NullMarked
package io.stowage.sql.pgtype;

import org.jspecify.annotations.NullMarked;
