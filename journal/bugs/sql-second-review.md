# What a second independent review of SQL's values tried and found
