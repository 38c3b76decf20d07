/** The audit: who has read or written which table, and who has changed rights. */
@NullMarked
package io.stowage.catalog.audit;

import org.jspecify.annotations.NullMarked;
