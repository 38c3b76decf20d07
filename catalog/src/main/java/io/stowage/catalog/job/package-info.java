/** A job as the catalog records it, and the changes that jobs make to tables. */
@NullMarked
package io.stowage.catalog.job;

import org.jspecify.annotations.NullMarked;
