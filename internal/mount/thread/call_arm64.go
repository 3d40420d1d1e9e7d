package thread

// This architecture has only the calls that take a directory descriptor.
var oldRenameCalls, oldCreateCalls, oldPathCalls []uint64
