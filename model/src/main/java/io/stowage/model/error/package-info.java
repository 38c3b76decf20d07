/** Failures as users see them: a PostgreSQL SQLSTATE and a message that says what to do. */
@NullMarked
package io.stowage.model.error;

import org.jspecify.annotations.NullMarked;
