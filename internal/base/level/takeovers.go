package level

// TakeoverTimes lets a handoff carry the time of a takeover, in place of each client that it has lost track of. A node of 0.6.0
// would ignore that, and purge files that those have open.
var TakeoverTimes = Gate{7, "handing shards over without their dead clients"}
