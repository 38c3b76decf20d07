/** Tests of clusters of real processes, which are started and used as a user would. */
@NullMarked
package io.stowage.acceptance.cluster;

import org.jspecify.annotations.NullMarked;
