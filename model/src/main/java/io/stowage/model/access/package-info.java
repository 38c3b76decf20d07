/** What statements say about users and their rights. */
@NullMarked
package io.stowage.model.access;

import org.jspecify.annotations.NullMarked;
