/** SQL text as PostgreSQL lexes it, and errors that point into it. */
@NullMarked
package io.stowage.sql.text;

import org.jspecify.annotations.NullMarked;
