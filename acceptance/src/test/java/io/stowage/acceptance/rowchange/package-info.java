/** Tests of DELETE, UPDATE, MERGE and TRUNCATE on a whole cluster within one process. */
@NullMarked
package io.stowage.acceptance.rowchange;

import org.jspecify.annotations.NullMarked;
