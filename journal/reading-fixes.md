# Five small fixes to reads
