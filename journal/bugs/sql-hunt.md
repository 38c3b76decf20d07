# What a new hunt in SQL tried and found
