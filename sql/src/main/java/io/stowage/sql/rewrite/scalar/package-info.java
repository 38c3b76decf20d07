/** What the rules know about expressions: simpler forms, what they read and whether they fail. */
@NullMarked
package io.stowage.sql.rewrite.scalar;

import org.jspecify.annotations.NullMarked;
