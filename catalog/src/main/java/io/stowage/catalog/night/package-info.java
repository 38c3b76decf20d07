/** Records nights as their jobs end, and puts tables back on the private branch of a mend. */
@NullMarked
package io.stowage.catalog.night;

import org.jspecify.annotations.NullMarked;
