/** Text functions, which work directly on UTF-8 bytes under the C collation. */
@NullMarked
package io.stowage.columns.text;

import org.jspecify.annotations.NullMarked;
