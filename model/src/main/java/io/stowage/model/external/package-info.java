/** Files outside the cluster: the locations that hold them, and how jobs read and write them. */
@NullMarked
package io.stowage.model.external;

import org.jspecify.annotations.NullMarked;
