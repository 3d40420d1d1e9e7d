package planner

// FlushVerb is the Verb of a Failure that keeps flushes from ending, though no kind of request keeps failing outright.
const FlushVerb = "flush"

// PurgeVerb is the Verb of a Failure that keeps removed files from being purged.
const PurgeVerb = "purge"
