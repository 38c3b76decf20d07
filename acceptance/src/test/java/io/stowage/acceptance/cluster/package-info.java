/** Real processes, started and reached as a user does it. */
@NullMarked
package io.stowage.acceptance.cluster;

import org.jspecify.annotations.NullMarked;
