/** Tables as the catalog describes them: fields, layout, statistics and files. */
@NullMarked
package io.stowage.model.table;

import org.jspecify.annotations.NullMarked;
