/** The history of ended jobs and their idempotency keys, stored in compressed blocks. */
@NullMarked
package io.stowage.catalog.history;

import org.jspecify.annotations.NullMarked;
