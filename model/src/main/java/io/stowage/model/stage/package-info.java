/** The work that a job hands to workers, and what they report back. */
@NullMarked
package io.stowage.model.stage;

import org.jspecify.annotations.NullMarked;
