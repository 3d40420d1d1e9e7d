package thread

// This architecture has only the calls that take a directory descriptor.
var oldRenameCalls, oldStatCalls, oldCreateCalls, oldPathCalls []uint64
